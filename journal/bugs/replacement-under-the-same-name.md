# A replacement under the same DNS name never ended

Rank 3. Fixed.

**Showed.** A dead host was replaced by one with the same name and another IP address. The change was made, but the command waited for ever for an answer from the old address.

**Cause.** The command reads from `members.json` where each name last was. Only the services look again.

**Fix.** Once the change has begun, the command drops that address, and so calls the name.

**Test.** The end of `hosts_are_found_by_name_and_a_wrong_or_silent_name_server_changes_nothing`, which failed before the fix.
