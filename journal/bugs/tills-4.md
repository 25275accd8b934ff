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

**An only copy.** With a wrong delay or base key that still parsed, the delayed outputs of the node's own close were missed, and the
command said "Done". Each entry now has a checksum, in a field that 0.5.0 ignores. An entry that fails it, and that no other copy makes
up for, is still tried, is named, and makes the command fail at its end. A host adds checksums to a list of 0.5.0 when it starts, and
never to an entry that fails its own. `any_changed_digit_of_an_entry_is_noticed_and_the_entry_is_still_tried` tests this.

**Limit.** A checksum shows damage and does not mend it, and a copy that 0.5.0 wrote has none. Give the command every copy.
