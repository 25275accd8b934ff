"""Core Lightning splices a channel that it has funded, and one that we have.

It needs a node that offers splicing, which no build does yet. See journal/splicing.md.
"""

from collections.abc import Callable
from functools import partial

from cln import CoreLightning
from flows import Flows
from machines import expect, until
from network import CONFIRMATIONS, wait_for_routes
from peer import Peer
from takeovers import strike

AMOUNT_SAT = 400_000


class Splicing(Flows):
    def all(self) -> dict[str, Callable[[], str]]:
        return {
            f"its {verb} where {funder} funded": partial(self.splice, peer, verb)
            for peer, funder in ((self.a, "it"), (self.b, "we"))
            for verb in ("spliceout", "splicein")
        }

    def splice(self, peer: Peer, verb: str) -> str:
        assert isinstance(peer, CoreLightning)
        old = self.ready()[self.peers.index(peer)]
        held = self.hold([(self.a, self.b), (self.b, self.a)])
        peer.call(verb, channel="*:?", amount=str(AMOUNT_SAT))  # Its only channel.
        self.wait_for_spends([old])
        for htlc in held:
            htlc.payee.release(htlc.preimage, True)
            expect(htlc.is_paid.result(), "an HTLC from before the splice failed")
        wait_for_routes(self.peers)
        strike(self.picket, self.picket.active(), "crash")
        self.picket.wait_until_whole()
        wait_for_routes(self.peers)
        peer.stop()
        peer.start()
        wait_for_routes(self.peers)

        self.network.mine(CONFIRMATIONS)
        new = until("the lock", lambda: [it for it in peer.channels() if it.point != old.point])[0]
        until("the new short id", partial(self.picket.has_channel, new.short_id))
        other = self.b if peer is self.a else self.a
        assert isinstance(other, CoreLightning)
        known = partial(other.call, "listchannels", short_channel_id=new.short_id)
        until("its announcement", lambda: len(known()["channels"]) == 2)
        wait_for_routes(self.peers)
        self.picket.ask("balance")
        return f"{old.short_id} became {new.short_id}"
