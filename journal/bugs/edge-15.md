# edge 15: fee disagreements close, stall or refuse channels

Rank 3. Partly fixed. A model gathered it from the journal, and this is by reading.

| Case | |
|---|---|
| A refused update is repeated on every connection | It costs only its own channel: [peers 3](peers-3.md) |
| Our rate falls under a peer's minimum | Narrowed: [resume 5](resume-5.md) |
| Honest updates cross at the reserve | Fixed as fundee, open as funder: [resume 4](resume-4.md) |
| Closing fee ranges do not overlap | Open. Meeting any fee would let the peer spend our balance, as in [links 4](links-4.md) |
| Eclair's limit of ten times its rate, Core Lightning's refusal in a spike, LND's limit on dust and fee, a funder's peak fee | Open, and not tried again |
