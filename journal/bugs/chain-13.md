# chain-13: a young node never gets over a reorganisation deeper than its age

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** Every host stayed at one block for good.

**Cause.** A new node began with one block, six below the tip.

**Fix.** It begins with the hashes of the last 288. It downloads no more blocks than before.

**Test.** `a_new_node_follows_a_reorganisation_deeper_than_its_age` was seen to fail with the fix taken out. The
tester's script is now right.

**Cost.** None. A node that 0.5.0 founded keeps its short memory until it is 288 blocks old, and one that is stuck
already stays stuck.
