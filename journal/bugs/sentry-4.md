# sentry 4: a restored store makes the tower forget a channel

Rank 1. Fixed.

**Found** by an independent tester, a model.

**Showed.** Restored hosts took a cheat for an unknown close, filed it, and told the tower that it had ended. The cheat then took 9,000,903 sat of HTLCs.

**Cause.** The tower forgot on a host's word.

**Fix.** It ignores that word, and the hosts' search for final closes is gone. It follows each channel from its first funding, through splices, and forgets it once nothing is left to take.
Our key in a witness is no proof of a close, since a miner can put any witness on an output that anyone may spend. It keeps a forgotten channel's key, or a host would send it again and again.

**Test.** `whatever_a_host_says_a_tower_that_once_had_a_secret_punishes_that_state`, `it_keeps_a_channel_while_any_output_of_a_cheat_is_left`, and
`it_forgets_for_good_an_honest_close_that_is_old_and_never_a_channel_that_was_only_spliced`.

**Cost.** It keeps 1 or 2 kB for good of a channel that was spliced before it was told of it, or that closed to a script which stays unspent. An honest forced close can stay for its delay longer.
