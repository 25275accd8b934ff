# listed 27: a peer can probe the room under the ceiling

Rank 3. Open. A model found it by reading.

**Cause.** An opening is accepted just when its push fits, and offering one is free. About thirty offers give the room to the satoshi.

**Why it stays.** Any rule that takes every push that fits, and no other, shows the room. Rounding the room down would still show it to that step, and would refuse channels
that the ceiling allows. That was weighed, and not built. `channels.allow_peers` shuts strangers out.

**Test.** `two_pushes_do_not_show_the_room_to_the_satoshi` is expected to fail.
