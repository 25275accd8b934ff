# tills 4: one damaged copy of `channels.json` overrules two sound ones

Rank 1, given a damaged file. Fixed.

**Found** by an independent tester, a model.

**Showed.** One bit of a peer's funding key was flipped in the last of three copies. `recover close-all` never named that channel
of 3,000,000 sat, and said "Done". With the bit in `key`, it swept everything and then asked for a copy that it had been given.

**Cause.** The last file won. The sweeper then took the entry for a stranger's false one, since its script was not the output's, and
dropped it in silence. A damaged entry was matched with its sound twin by the key alone.

**Fix.** Every version that differs is kept. A channel is funded if any version fits its output, every peer that a version names is
asked, and a close is searched with each version. An entry that fits in no version is still awaited if we funded it. Otherwise its
close is swept if there is one; if not, it is named and the command fails. A twin must have the same terms, or the same key and
output. The file's format is unchanged.

A first attempt checked only three of the peer's five keys, and its test showed that a funding key off the curve made the sweeper
panic. Such an entry now counts as damaged.

**Test.** `a_damaged_copy_never_overrules_a_sound_one` fails without the fix. Three more beside it cover the peers, an only entry and
the twins.

**Cost.** A stranger who had a channel listed that names an unspent P2WSH output that is not its own makes the command end with "So far"
and fail, after all is swept. It cannot make it wait.

**Left.** Entries have no checksum. If the only copy given has a wrong delay or base key that still parses, the delayed outputs of a
close that the node itself had broadcast are not found.
