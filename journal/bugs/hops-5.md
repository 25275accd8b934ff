# hops 5: two leads that were only read

Rank 3. Open. Neither has been run. A model read the code.

**Core Lightning as funder.** With over 50,000 sat of dust pending it warns and hangs up, in place of sending an `update_fee` that it wants
(`send_commit` in its `channeld.c`). Our default bound passes that on channels over 20,000,000 sat. `channels.max_dust_sat = 50000` should avoid it.

**A payee's height.** One that holds an HTLC for over three blocks, and fails it with its present height, is read as showing our tip stale
(`judge` in `crates/api/src/lnd/sending.rs`). The payment is then tried once more, within its time. A delay on the way looks the same, and needs that try.
