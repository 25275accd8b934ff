"""Has the lying chain source tell one lie after another, and asks the node what it believes."""

import itertools
import time
from functools import partial

import bitcoind
import liar
from client import HOSTS, Chore, Client, Rows, gauges

LIE_S = 20


class Slander:
    def __init__(self, client: Client) -> None:
        self.client, self.source = client, liar.Liar(client.config)
        self.kinds = itertools.cycle(liar.LIES)
        self.address = client.rows("wallet", "address")[0]["address"]
        client.note("liar", HOSTS[0], time.time(), answer=liar.ADDRESS)

    def chores(self) -> list[Chore]:
        call = self.client.call
        return [
            (2, self.lie),
            *(
                (0.5, partial(self.client.fetch, "height", h, "/metrics", self.heights))
                for h in HOSTS
            ),
            (2, partial(call, "coins", "wallet", keep=coins)),
            (4, partial(call, "slandered", "channels", keep=self.states)),
            (1, partial(call, "named", "status", keep=lambda rows: liar.ADDRESS in str(rows))),
        ]

    def lie(self) -> None:
        """The last one goes on while the books are read."""
        client, kind = self.client, next(self.kinds)
        contents = {
            "deposit": [liar.deposit(self.address)],
            "spend": [liar.spend(client.fundings[channel]) for channel in client.partners],
        }
        self.source.lie = lie = self.source.invent(kind, contents.get(kind, []))
        start = time.time()
        if not client.stopped.wait(LIE_S):
            self.source.lie = None
            client.note("lie", HOSTS[0], start, asked=kind, answer=lie.heard)

    def heights(self, _: int, metrics: str) -> dict[str, int]:
        true = bitcoind.call(self.client.config, "getblockchaininfo")["blocks"]
        return {"node": gauges(metrics, "block_height")["block_height"], "chain": true}

    def states(self, rows: Rows) -> dict[str, str | None]:
        listed = {row["channel"]: row["state"] for row in rows}
        return {channel: listed.get(channel) for channel in self.client.partners}


def coins(wallet: Rows) -> int:
    return int(wallet[0]["confirmed_sat"]) + int(wallet[0]["unconfirmed_sat"])
