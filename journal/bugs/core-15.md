# core 15: some channels wait 15 to 90 s after a takeover

Rank 2. Narrowed: from level 4, [busy sessions are kept](../logged-streams.md). It stays below that level, and
for a session that is withdrawn. The wait that nobody had explained is traced, and is the peer's own.

**Found** by the benchmarks of 0.5.0, which a model ran.

**Showed.** In `internet.toml` the slowest channel took 37 s after the crash at 45 s, and 15 s after the handover at 75 s, which ended no connection.

**Trace.** One run at `4dbe479` with `--transcript`, unchanged, at a load average of about 200, so the lab called it invalid for timing. The handover again ended no connection.

| | |
|---|---|
| Connections that the crash ended | 37 |
| Peers that can be dialled | All had a new connection by 48.2 s |
| Wallets, which cannot, and call again after 1 to 60 s | 9 were back by 71 s. 7 came after the handover: at 76.6, 79.5, 82.6, 86.5, 91.2, 100.0 and 105.1 s |
| The last message on those seven's old connections | 44.9 to 45.6 s |
| Other new connections after the handover | None |

So a channel that is slow after the handover is still waiting for its peer's call after the crash, 30 s earlier. The 15 s of the benchmark fit that, though its own run was
not kept. The waits of 17 to 50 s with takeovers 3 s apart were not traced.

**Cause.** A session that is not at rest in the log is reset, and only its peer can end the wait if we cannot dial it. Five of the seven had just sent a ping.

**What bounds it.** The peer's wait before it calls again: 60 s in that workload, and 1 s to over 5 minutes for [real peers](../../docs/internals/interop.md). Without a floating address see [edge 12](edge-12.md).

**Fix.** Keeping every session took a new protocol: the successor must send the very same ciphertext again, or it reuses a nonce, and it needs updates that only memory has.

A trial did also end a session whose peer could not be dialled and answered nothing for 6 s. It now waits 20 s, unless the peer has shown that input is missing. `a_peer_that_cannot_be_dialled_is_waited_for_while_it_is_out_of_reach` shows it.

The share jumped when [the node's own gossip had made the peers ping in step](listed-5.md). Without that, pings are under a tenth of the messages, and the rest are payments'.
So a protocol for pongs alone, whose ciphertext a successor could work out, would keep few more.

**Test.** `a_takeover_at_any_message_boundary_keeps_every_connection` and `busy::connections_outlast_every_kind_of_takeover`.
