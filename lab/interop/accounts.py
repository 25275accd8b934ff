"""Compares what peers are due with Picket's forwards, and those with each channel's balances."""

from collections import Counter

from cluster import Cluster
from machines import expect, until
from peer import Peer


class Accounts:
    """As they stand now, by channel."""

    def __init__(self, picket: Cluster, peers: list[Peer]) -> None:
        self.picket, self.peers = picket, peers
        until("our HTLCs to end", lambda: not any(row["htlcs"] for row in picket.ask("channels")))
        until("the peers' HTLCs to end", lambda: not any(peer.htlcs() for peer in peers))
        self.ours = {row["channel"]: row["local_sat"] for row in picket.ask("channels")}
        self.theirs = {p: {it.short_id: it.balance_sat for it in p.channels()} for p in peers}
        self.sent_msat: Counter[str] = Counter()
        for row in picket.ask("forwards", "--since", "2000-01-01"):
            self.sent_msat[row["to"]] += row["amount_msat"]
            self.sent_msat[row["from"]] -= row["amount_msat"] + row["fee_msat"]

    def expect_gains(self, due_sat: list[int]) -> None:
        """Balances are shown in whole satoshis, so only a part that has a fraction may round."""
        now = Accounts(self.picket, self.peers)
        for peer, due in zip(self.peers, due_sat, strict=True):
            sent = {name: now.sent_msat[name] - self.sent_msat[name] for name in self.theirs[peer]}
            expect(sum(sent.values()) == due * 1000, f"{peer.name} got {sent} msat for {due} sat")
            for name, msat in sent.items():
                gained = now.theirs[peer][name] - self.theirs[peer][name]
                lost = self.ours[name] - now.ours[name]
                said = f"{name} carried {msat} msat: {peer.name} gained {gained}, we lost {lost}"
                expect(all(abs(sat * 1000 - msat) < 1000 for sat in (gained, lost)), said)
