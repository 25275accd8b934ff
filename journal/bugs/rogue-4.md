# A peer that reconnected held up all others on its worker

Rank 2. Fixed.

**Found** by a model that tested 0.9.0. Each of its `channel_reestablish` asked for 864 signatures again, and one turn held over 100 of them. Others' payments took 12 to 29 s.

**Cause, fix and tests** are those of [torrent-2](torrent-2.md): a turn now ends after the message that takes it past 20 ms.

**Left.** A retransmission is still signed at once, outside the scheduler's line, so each such peer adds one of them to a round of turns.
