# mover 4: one refuted channel halted the node again after each `clear-halt`

Rank 2. Fixed, but for one halt.

**Found** by a tester, a model, on 0.7.0. LND had lost a channel's last update, and that peer was away during the trial. On its return the node halted for good, with LND's mark final.

**Cause.** The proof was taken to speak of the store, and nothing remembered it.

**Fix.** A channel that is in doubt, and has carried no payment since its import, is logged as closed by its peer, and the halt waits up to a second for that record. Our commitment is never broadcast from that
state. After the halt is cleared, the peer gets our old `channel_reestablish` and an error, and closes. Core Lightning does not, which is open.

**Not taken.** A stop is undone by `vouch` or a later agreement, which would free a revoked commitment. The one halt stays, since the same flag holds the import's doubt and the store's.

**Test.** `a_channel_that_came_old_halts_the_node_once_and_is_then_its_peers_to_close`.

**Cost.** A crash between that record and the halt loses the halt. An old store is then left to the other channels' doubts and proofs.
