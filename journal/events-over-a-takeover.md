# HTLC events over a takeover

## The problem

`SubscribeHtlcEvents` ends at a takeover. Its reader missed what the predecessor had committed in its last 50 ms, and all that the successor did until the reader called again.
That is when the whole backlog settles. LNDg waits 20 s before it calls. LND's call has no cursor, so a reader cannot say what it has.

## Options

All were judged by argument.

| Option | Verdict |
|---|---|
| A cursor of our own | No existing tool would send it |
| A standby keeps its callers' streams open, and resubscribes | It does nothing for a reader at the host that failed, as at the floating address |
| The successor keeps its own events for a while | It lacks the predecessor's last ones, and loses all at a second takeover |
| Standbys work the events out from the channels' records | The reason for a refusal is in no record, and each event would be made in two places |
| **Log each event with its turn while there is a reader, and then which were handed out** | Chosen |

Events had been kept out of the log because anybody can cause failures for free. But each of those already logs an HTLC with its onion of 1,366 bytes, and an event takes under 100.

## How it works

The log's word that an event was handed out follows one round, 50 ms, after it. The other order would lose the events that were still in the process when it died.
So a reader may get the last 100 ms or so twice, with the same ids and times. LND also says that its events may be repeated after a restart.

A successor keeps what it inherits, and its own events, for a minute or 250,000 events. The first call with each credential gets them. A later one does not, or a tool that
reconnects would count them twice. If the predecessor had no reader, nothing is kept or logged.

## What is left

- Two tools with one credential: only the first gets the backlog. Each needs its own macaroon.
- Events that a slow reader had been handed, and had not received when the host died. Only a cursor would show that.
- Below format level 4, and while the store is short of room, nothing is logged or kept.

The tests are `after_any_step_the_log_has_just_the_events_that_its_reader_was_not_handed`, those in `crates/node/src/feed/readers.rs`, and
`a_reader_of_htlc_events_that_calls_again_after_takeovers_misses_none`. The cost under load was not measured.
