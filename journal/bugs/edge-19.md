# edge 19: a segment that is lost on all three hosts stops all own payments for good

Partly fixed: history is still never pruned.

**Found** by a model that read the project's own documents.

**A lost segment** is [books 2](books-2.md). A copy of the file may be put on any host, `picket write-off-history` goes on without one, and the runbooks have "Lost history".
`after_a_write_off_the_books_add_up_and_nothing_is_paid_twice` and `crates/history/tests/gaps.rs` show both.

**Growth.** The books and the refusal to pay a hash twice need every segment, and each segment's hash covers its penalty data too. Pruning that would be a new format, which 0.5.0 could not read. A disk that runs short fails
new forwards, and keeps room for claims ([books 7](books-7.md)). `the_books_of_a_late_period_need_no_old_segment` is expected to fail.

**A lead: `/health/ready` fails on all hosts over one unreadable segment.** It does only if no host has a readable copy: a host that can fetch one moves its own file aside. The unreadable file may then be the last copy, so the
gates rightly keep the operator from replacing a disk, and its host names the file and the error. They open once it is readable or moved away.
`an_unreadable_file_shuts_other_hosts_gates_only_while_it_may_be_the_last_copy` shows the three states. Meanwhile the older segments count as unchecked, and are not copied.
