# listed 33: a move drops extra aliases and the replay log, and the census misses early anchors

Rank 3. Open, and no fix was tried. A model found these by reading.

| What | Effect | A fix needs |
|---|---|---|
| A channel keeps one alias | Routes that name another fail. `prove` names the channel | A stored list of aliases |
| LND's replay log stays behind | A peer can have one onion from before the move forwarded once more, until it expires | A record in the export, and marks made as LND makes them |
| The census misses early anchors | `picket import keys` names them instead, while LND still runs | LND's database, since its API shows both kinds of anchors alike |

**Test.** `an_onion_from_before_the_move_is_not_forwarded_again` is expected to fail. The other two have none.
