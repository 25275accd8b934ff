#!/usr/bin/env python3
"""A plugin for Core Lightning that holds the HTLCs of chosen hashes until they are released."""

import json
import sys

from web import Json

MANIFEST = {
    "options": [],
    "hooks": [{"name": "htlc_accepted"}],
    "rpcmethods": [
        {"name": name, "description": name, "usage": ""} for name in ("hold", "release")
    ],
    "nonnumericids": True,
}
CONTINUE = {"result": "continue"}
# incorrect_or_unknown_payment_details, after which no payer tries again
FAIL = {"result": "fail", "failure_message": "400f" + "00" * 12}


def answer(request: Json, result: Json) -> None:
    print(json.dumps({"jsonrpc": "2.0", "id": request["id"], "result": result}), "\n", flush=True)


def main() -> None:
    held: dict[str, list[Json]] = {}
    while text := "".join(iter(lambda: sys.stdin.readline().strip(), "")):
        request = json.loads(text)
        method, params = request["method"], request["params"]
        if method == "htlc_accepted" and params["htlc"]["payment_hash"] in held:
            held[params["htlc"]["payment_hash"]].append(request)
            continue
        if method == "hold":
            held[params["hash"]] = []
        elif method == "release":
            for waiting in held.pop(params["hash"]):
                answer(waiting, CONTINUE if params["settle"] else FAIL)
        answer(request, {"getmanifest": MANIFEST, "htlc_accepted": CONTINUE}.get(method, {}))


main()
