"""Times read calls through gRPC, REST and the command line. See journal/api-times.md.

Give it to `picket-lab run --client`, with LND_SOURCE and LND set. Any arguments select calls.
"""

import base64
import http.client
import importlib
import json
import os
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from functools import partial
from pathlib import Path

import grpc
from google.protobuf import descriptor_pool, message_factory

PROTOS = ["lightning", "stateservice", "routerrpc/router", "signrpc/signer", "walletrpc/walletkit"]
PROTOS += ["invoicesrpc/invoices", "chainrpc/chainnotifier"]
CONFIG = Path(os.environ["PICKET_CONFIG"])
CA, TOKEN = CONFIG.with_name("ca.crt"), CONFIG.with_name("admin.token").read_bytes().hex()
HOST = tomllib.loads(CONFIG.read_text())["cluster"]["hosts"][0]
OPTIONS = [("grpc.enable_http_proxy", 0), ("grpc.max_receive_message_length", -1)]
TRUST = grpc.ssl_channel_credentials(CA.read_bytes())
CHANNEL = grpc.secure_channel(f"{HOST}:10009", TRUST, OPTIONS)


def run(*words):
    return subprocess.run(words, check=True, capture_output=True, timeout=60).stdout


def by_grpc(path, fields):
    """The answer is not parsed. A stream is timed until it is accepted."""
    method = descriptor_pool.Default().FindMethodByName(path.replace("/", "."))
    request = message_factory.GetMessageClass(method.input_type)(**fields).SerializeToString()
    how = {"metadata": [("macaroon", TOKEN)], "timeout": 60}
    if not method.server_streaming:
        return CHANNEL.unary_unary(f"/{path}")(request, **how)
    stream = CHANNEL.unary_stream(f"/{path}")(request, **how)
    stream.initial_metadata()
    if not stream.cancel():
        raise stream
    return None


def by_rest(path, body=None):
    trust = ssl.create_default_context(cafile=CA)
    trust.verify_flags &= ~ssl.VERIFY_X509_STRICT
    link = http.client.HTTPSConnection(HOST, 10009, context=trust, timeout=60)
    link.request("POST" if body else "GET", path, body, {"Grpc-Metadata-macaroon": TOKEN})
    answer = link.getresponse()
    if answer.status != 200:
        raise OSError(answer.read())
    if answer.length is not None:
        answer.read()
    link.close()


def by_command(line):
    if line.startswith("picket "):
        return run(os.environ["PICKET"], *line.split()[1:], "--config", CONFIG)
    lncli = [Path(os.environ["LND"]).with_name("lncli"), "--network=regtest", "--no-macaroons"]
    lncli += [f"--rpcserver={HOST}:10009", f"--tlscertpath={CA}", f"--metadata=macaroon:{TOKEN}"]
    return run(*lncli, *line.split())


def timed(call, pause_s):
    """The median and the worst of three, in ms."""
    times = []
    for _ in range(3):
        time.sleep(pause_s)
        began = time.monotonic()
        try:
            call()
        except (OSError, grpc.RpcError, subprocess.SubprocessError) as error:
            print(str(getattr(error, "stderr", error))[:300], file=sys.stderr)
            return "refused"
        times.append(1000 * (time.monotonic() - began))
    return f"{statistics.median(times):.0f} / {max(times):.0f}"


with tempfile.TemporaryDirectory() as folder:
    protoc = ["grpc_tools.protoc", f"-I{os.environ['LND_SOURCE']}/lnrpc", f"--python_out={folder}"]
    run(sys.executable, "-m", *protoc, *(f"{name}.proto" for name in PROTOS))
    sys.path.insert(0, folder)
    for name in PROTOS:
        importlib.import_module(name.replace("/", ".") + "_pb2")

PEER = json.loads(by_command("listpeers"))["peers"][0]["pub_key"]
OWN = json.loads(by_command("newaddress p2wkh"))["address"]
SIGNATURE = json.loads(by_command("signmessage abc"))["signature"]
DEST = base64.b64encode(bytes.fromhex(PEER)).decode()
L, R, W = "lnrpc.Lightning/", "routerrpc.Router/", "walletrpc.WalletKit/"
# Each has its method and fields, its REST path and body, and its command.
SMALL = [
    ("lnrpc.State/GetState", {}, ["/v1/state"], "state"),
    (L + "ListMacaroonIDs", {}, ["/v1/macaroon/ids"], "listmacaroonids"),
    (L + "ListPermissions", {}, ["/v1/macaroon/permissions"], "listpermissions"),
    (
        L + "EstimateFee",
        {"AddrToAmount": {OWN: 9000}},
        [f"/v1/transactions/fee?AddrToAmount[{OWN}]=9000"],
        f'estimatefee {{"{OWN}":9000}}',
    ),
    (W + "PendingSweeps", {}, ["/v2/wallet/sweeps/pending"], "wallet pendingsweeps"),
    (W + "ListLeases", {}, ["/v2/wallet/utxos/leases", "{}"], "wallet listleases"),
    (W + "ListAddresses", {}, ["/v2/wallet/addresses"], "wallet addresses list"),
    (W + "RequiredReserve", {}, ["/v2/wallet/reserve"], "wallet requiredreserve"),
    (L + "SubscribeInvoices", {}, ["/v1/invoices/subscribe"], None),
    (
        "invoicesrpc.Invoices/SubscribeSingleInvoice",
        {"r_hash": bytes(32)},
        [f"/v2/invoices/subscribe/{'A' * 43}="],
        None,
    ),
    (L + "SubscribeTransactions", {}, ["/v1/transactions/subscribe"], None),
    (R + "TrackPayments", {}, ["/v2/router/payments"], None),
    (
        "chainrpc.ChainNotifier/RegisterBlockEpochNtfn",
        {},
        ["/v2/chainnotifier/register/blocks", "{}"],
        None,
    ),
    ("/GetPeerLimits", None, None, "picket limits"),
]
# These read a copy of all channels, which is kept for a second. Each call is to find none.
LARGE = [
    (L + "GetInfo", {}, ["/v1/getinfo"], "getinfo"),
    (
        L + "VerifyMessage",
        {"msg": b"abc", "signature": SIGNATURE},
        ["/v1/verifymessage", json.dumps({"msg": "YWJj", "signature": SIGNATURE})],
        f"verifymessage abc {SIGNATURE}",
    ),
    (L + "ListAliases", {}, ["/v1/aliases/list"], "listaliases"),
    (
        R + "EstimateRouteFee",
        {"dest": bytes.fromhex(PEER), "amt_sat": 1000},
        ["/v2/router/route/estimatefee", json.dumps({"dest": DEST, "amt_sat": 1000})],
        f"estimateroutefee --dest={PEER} --amt=1000",
    ),
    (L + "ExportAllChannelBackups", {}, ["/v1/channels/backup"], "exportchanbackup --all"),
    (L + "ListPeers", {}, ["/v1/peers"], "listpeers"),
    (L + "ListChannels", {}, ["/v1/channels"], "listchannels"),
    (L + "DescribeGraph", {}, ["/v1/graph"], "describegraph"),
    (L + "SubscribePeerEvents", {}, ["/v1/peers/subscribe"], None),
    (L + "SubscribeChannelEvents", {}, ["/v1/channels/subscribe"], None),
    (L + "SubscribeChannelGraph", {}, ["/v1/graph/subscribe"], None),
    (L + "SubscribeChannelBackups", {}, ["/v1/channels/backup/subscribe"], None),
]
for calls, pause_s in [(SMALL, 0), (LARGE, 1.05)]:
    for path, fields, rest, line in calls:
        name = path.split("/")[1]
        if name in (sys.argv[1:] or [name]):
            ways = [rest and partial(by_grpc, path, fields), rest and partial(by_rest, *rest)]
            ways.append(line and partial(by_command, line))
            cells = [timed(way, pause_s) if way else "" for way in ways]
            print(f"| `{name}` |", " | ".join(cells), "|", flush=True)
print(f"load average {os.getloadavg()[0]:.0f}")
