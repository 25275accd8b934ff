# Recovery read the chain again after a reorganisation

Rank 3. Fixed.

**Found** by a tester, a model, who ran `picket recover close-all --old-data` beside LND.

**Showed.** After any reorganisation the command scanned again from the first channel's block, and claimed nothing meanwhile. On a long chain that
delays penalties. It also forgot its bids and what it had read of the history. The same tester found that one flipped bit discarded the whole Raft log of a copy.

**Cause.** Both threw away all that they had when one part was in doubt.

**Fix.** The scan keeps each block's hash, and the few transactions that concern the channels. It finds the fork by hashes, and replays those transactions
from memory, so neither the sweeper nor the claimer needs code that undoes a block. A reorganisation of 2 blocks in a chain of 211 cost 213 fetches, and now costs 4.

A copy's log is used up to its first damage. The first attempt handled only what raft-engine finds when it opens a file. The test showed that it checks
an entry's own bytes, which are most of the file, only when that entry is read.

**Test.** `a_reorganisation_undoes_what_it_must_and_costs_only_its_own_blocks` in `crates/recovery`, seen to fail, and
`a_flipped_bit_costs_only_the_writes_from_there_on` in `crates/store`. `a_cheat_is_punished_again_after_a_reorganisation_undoes_it_with_its_penalties` runs the real command.
