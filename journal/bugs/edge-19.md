# edge 19: a segment that is lost on all three hosts stops all own payments for good

Fixed at format level 2.

**Found** by a model that read the project's own documents.

**A lost segment** is [books 2](books-2.md). A copy of the file may be put on any host, `picket write-off-history` goes on without one, and the runbooks have "Lost history".
`after_a_write_off_the_books_add_up_and_nothing_is_paid_twice` and `crates/history/tests/gaps.rs` show both.

**Growth.** The books and the refusal to pay a hash twice needed every segment, and each segment's hash covered its penalty data too, so nothing could be pruned.
Segments are now [folded into tables](../age.md) by lifetime, and [the books carry their balance](../history-books.md).
`the_books_of_a_late_period_need_no_old_file` takes the place of the test that was expected to fail. A segment that is lost before it is folded still stops the books until it is written off.

**A lead: `/health/ready` fails on all hosts over one unreadable segment.** It does only if no host has a readable copy: a host that can fetch one moves its own file aside. The unreadable file may then be the last copy, so the
gates rightly keep the operator from replacing a disk, and its host names the file and the error. They open once it is readable or moved away.
`an_unreadable_file_shuts_other_hosts_gates_only_while_it_may_be_the_last_copy` shows the three states. Meanwhile the older segments count as unchecked, and are not copied.
