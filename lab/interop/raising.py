"""`option_simple_close`: closes by agreement that either side raises."""

import time
from collections.abc import Callable
from functools import partial

from cluster import Cluster
from flows import FEES_SAT, Flows
from machines import expect, until
from network import Network
from peer import Channel, Peer
from takeovers import strike


class Raising(Flows):
    def __init__(self, network: Network[Cluster], pair: list[Peer]) -> None:
        super().__init__(network, pair)
        for peer in pair:
            peer.stop()
            peer.offer_simple_close()
            peer.start()
        network.mine(1)

    def all(self) -> dict[str, Callable[[], str]]:
        return {
            "its close": lambda: self.agreed_close(by_us=False),
            "our close": lambda: self.agreed_close(by_us=True),
            "our raises, with a takeover": lambda: self.raises([True, True]),
            "raises by both, with a takeover": lambda: self.raises([False, True, False]),
        }

    def rate(self, channel: Channel) -> float:
        """What the close in the mempool pays, in sat/vB."""
        txid, index = channel.point.split(":")
        found = self.chain.call("gettxspendingprevout", [{"txid": txid, "vout": int(index)}])[0]
        if "spendingtxid" not in found:
            return 0
        entry = self.chain.call("getmempoolentry", found["spendingtxid"])
        return float(entry["fees"]["base"] * 1e8 / entry["vsize"])

    def pays(self, channel: Channel, sat_per_vbyte: float) -> bool:
        return self.rate(channel) >= sat_per_vbyte

    def fees_booked(self) -> int:
        lines = self.picket.ask("export", "--since", "2000-01-01")
        return -sum(int(row["change_msat"]) for row in lines if row["kind"] == "close-fee") // 1000

    def owned(self) -> int:
        """The command fails if the books differ from it."""
        parts = self.picket.ask("balance")[0]
        return int(parts["wallet_msat"] + parts["channels_msat"]) // 1000

    def raises(self, by_us: list[bool]) -> str:
        channels, before, booked = self.ready(), self.owned(), self.fees_booked()
        for peer, channel in zip(self.peers, channels, strict=True):
            self.close(peer, channel, by_us[0], force=False)
        self.wait_for_spends(channels)
        time.sleep(3)
        rate = max(map(self.rate, channels))
        for turn, is_ours in enumerate(by_us):
            if turn == 1:
                strike(self.picket, self.picket.active(), "crash")
                self.picket.wait_until_whole()
            rate += 10
            for peer, channel in zip(self.peers, channels, strict=True):
                if is_ours:
                    self.picket.ask("close", channel.short_id, "--fee-rate", int(rate))
                else:
                    peer.raise_close(channel, int(rate))
                until(f"{rate:.0f} sat/vB", partial(self.pays, channel, rate - 2))
        self.settle_on_chain(channels, "cooperative_close", before - FEES_SAT)
        paid, booked = before - self.owned(), self.fees_booked() - booked
        expect(abs(paid - booked) <= len(channels), f"we paid {paid} sat and booked {booked}")
        expect((booked > 0) == by_us[-1], f"we paid {booked} sat")
        return f"{rate:.0f} sat/vB, for {booked} sat of ours"
