# tools 7: an edit to `[fees]` or `[channels]` is not named until a restart

Rank 3. Fixed.

**Found** by an independent tester, a model.

**Showed.** `picket status` said nothing of the edit, though the manual says that it does.

**Cause.** It is one of the four of books 12: the comparison used the file as loaded at the start. After that fix, an edit that
made the file unloadable was still passed over.

**Fix.** The file is loaded each second, and one that no longer loads is a warning.

**Test.** `an_edit_is_named_with_no_restart_and_a_host_on_another_network_is_refused`.

**Cost.** None.
