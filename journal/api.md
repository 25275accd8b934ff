# The API: committed answers that cost payments nothing

Tools make many small calls (`bos peers` about 12,000 at 4,000 channels), may ask any host, and act on
what they are told.

## Where an answer comes from

| Option | Verdict |
|---|---|
| Each standby answers from its replica | A replica is only a hint of the latest state, and knows nothing of connections |
| Each call runs on the owning worker and waits for a commit | 12,000 interruptions and log records for one command |
| The active copies its state, confirms it by a commit, and reuses it for 1 s | Chosen |

Only the last was built. Workers give 128 channels between two turns of forwarding. A change made
through the API drops the copy, because `bos fees` reads back what it has just set. A parked instance
serves nothing, even from its copy.

A standby passes calls on as undecoded HTTP/2, so no call is written twice. It reads the whole answer
first and watches the epoch meanwhile: a silent active then costs a retry and not a hang. Calls that
spend coins are [retried only if they never started](#calls-during-a-handover). A handover names the epoch to end, so repeating it is harmless.

Measured through a standby on a loaded machine (load average near 80), 4,000 idle channels:

| Command | Time |
|---|---|
| `picket channels` | 55 ms |
| `picket fees --all --rate-ppm 9` | 215 ms |
| `lndmanage status` | 1.7 s |
| `bos peers` | 13 s |

12,000 calls from a Rust client to a scripted node took 1.6 s, so most of `bos`'s time is probably its
own. The effect of such a burst on forwarding times has not been measured.

## What the tools needed

Reading their source first meant that both ran at the first try. They send any file as the macaroon,
in hex, so a plain token will do. `bos` compares the error texts `edge not found` and `unable to find
node`, rejects a node with no colour, and sends a channel's HTLC limits back with each fee change, so
unchanged limits must be accepted. It tries `DeriveKey` and block subscriptions, and falls back to
`GetInfo` when they are unimplemented.

`FeeReport` sums a month of fees. Paging through the ledger would read every segment, so each
segment's summary carries its sum.

A wrong guess in the first test of the tools: it lowered the fee of the channel that its next payment
left by, and still expected the old fee to be earned. The test now changes the other channel.

## A change that came back

The independent check cut a standby's outbound packets for 9 s. A fee change that it had passed on timed
out, went again on a new connection, and was confirmed. Two later changes were confirmed too. Then the
kernel retransmitted the first copy, and the active applied it. We had called these changes harmless to
repeat, which is true only if nothing comes between.

| Option | Verdict |
|---|---|
| Reset the abandoned connection | Covers the kernel's queue, and not a copy that is on the wire or in a frozen active's socket |
| The active remembers each call's id | It must remember for as long as TCP retries, about 15 minutes |
| Never send again within an epoch | One dead idle connection would fail a call on a healthy cluster |
| **Each copy names the head that the standby had seen, and expires 2 s of the holder's clock later** | Chosen, and the only one built. The standby sends again only once it has seen the copy expire |

The order holds only if a copy that was let in finishes before the next starts, so changes now take turns.
That also ended a lost update that we found by reading: two calls at once, for the base fee and for the
rate, each wrote back the other's old value.

## Calls during a handover

The old active exited as soon as it had released the lease, and cut the calls that it was serving. A
withdrawal that a standby passed on in that moment, or to a successor that was not yet serving, also
failed, with "it may have taken effect".

| Option | Verdict |
|---|---|
| Stay alive after the release, and pass the calls on | A superseded instance must exit, and its exit is what frees the peers. A change in progress could still be neither confirmed nor repeated |
| Callers repeat whatever was cut | Wrong for a withdrawal, and no help to other tools |
| **Close the port gracefully, and only then release** | Chosen, and the only one built. Payments go on meanwhile, so the outage is no longer |

From the command's start to the new epoch, on an idle cluster on loopback, three alternating runs of eight or
nine had medians of 13, 10 and 12 ms before, and 14, 11 and 12.5 ms after.

A connection that is idle and not reading never answers `GOAWAY`, so the wait for it is 25 ms, or until its
latest call is 0.5 s old. A call that takes longer, such as an opening with a slow peer, is still cut.

A call that spends is sent again only on proof that it never started: no connection was made, it was
still in the client's queue, `GOAWAY` left it out, or the host that declined it says so in a header.
An active of 0.2.0 sends no such header, and is treated as before.

With the real node, two of five runs of the test then failed otherwise: a withdrawal reached the successor
before its first poll of the chain, and was told that no source answers. It now waits up to 2 s for that poll.
