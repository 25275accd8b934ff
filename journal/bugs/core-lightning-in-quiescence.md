# A splice on a busy channel with Core Lightning cost the channel

Rank 2. Worked round before any release. Found by the trial `splicing`, once it ran under payments.

**Showed.** Thirty seconds after a splice, Core Lightning 26.12.1 logged "Adding HTLC too slow" and hung up. On the new connection it sent a signature that did not fit,
so we closed that channel by force. On another it refused a right preimage on every connection. Before that, one of its own splices had stood still for 30 s, and both of ours were first answered with a warning.

**Cause.** Three, all in its `channeld.c`.

- What its main process asks for during a pause is put in a queue that nothing reads. Answers are matched with requests by their order, so each later HTLC is stored under the number of the next. That
  follows from the source and fits the logs; we did not step through it. A dropped preimage would wait until the next connection, or the HTLC's deadline.
- It signs nothing after its `stfu`, and also refuses ours while it owes a signature. So an update of ours that crosses its `stfu` leaves no way on.
- It takes a signature that we owe for *its* update as an update of ours, and hangs up on our `stfu`.

| Option for the first | |
|---|---|
| Renew the connection if an HTLC from before the pause is still pending after 5 s | Built first. It brings the preimage, but by then later HTLCs are misfiled, and the renewal is what closes the channel |
| Hang up with the last message of the splice | It could cut off our signature, or its command |
| Renew it for every peer | ldk-node did not call again within five minutes of a reset, and a wallet cannot be dialled |
| **Take no update after the pause, and renew a second or two later, if the peer offers `gossip_queries_ex`** | Chosen. What it has stored is then all that we ever see. Eclair pays the same two seconds for nothing |

**Fix.** That, a new connection after 5 s for the second, and a wait for a lull for the third.

**Left.** It fails its own payments of the pause. After the second fault its command never ends, and the next is refused until it restarts. So the trial stops its payments while it begins a splice.
On a channel with no lull our order can fail three times, and must be repeated. If a later release drops that feature bit and keeps the fault, the loss returns.

**Tests.** `such_a_peer_gets_a_new_connection_after_a_pause_and_none_of_its_updates_count_before`, `a_peer_that_asks_for_quiet_and_owes_a_signature_soon_gets_a_new_connection`,
`we_ask_while_an_update_of_the_peers_is_under_way_only_after_two_seconds`, and the trial, which was seen to fail.
