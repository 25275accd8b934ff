# listed 27: a peer can probe the room under the ceiling

Rank 3. Narrowed. A model found it by reading.

**Cause.** An opening is accepted just when its push fits, and offering one is free. About thirty offers give the room to the satoshi.

**Fix.** For a push, what the node owns is first rounded up to a power of ten between 0.1% and 1% of the ceiling. The answers then depend on nothing finer.

**Cost.** A push that fits by less than that may be refused.

**What stays.** The room shows to that step. Only a rule that refuses every push, or ignores the ceiling, shows nothing.

**Test.** `pushes_show_the_nodes_funds_only_to_a_hundredth_of_the_ceiling`, seen to fail. `a_push_shows_nothing_of_the_room` is expected to fail.
