# core 9: the store stays offline although two of three hosts are up

Open: no fix is possible.

**Found** by a model that read the project's own documents.

**Showed.** The store waits for a host or an operator if one host loses power soon after another went missing, if all three go down and one stays away, or
if a pact's witness is lost and the third returns.

**Why no fix is possible.** Host 3 is missing, host 2 has restarted with no memory, and host 1 has the log up to n. Take two runs.

1. Nothing was committed after n, and host 2's disk is sound.
2. Host 1 was cut off at n. Hosts 2 and 3 committed n + 1, and host 2 came back from a copy made at n.

Hosts 1 and 2 are in the same state in both. To go on is right in the first, and loses a committed write in the second, with only one disk that forgot.
The same runs cover all three going down.

For a lost witness: host 2 has promised host 1 to ignore host 3. If host 1 is dead, it is safe to break the promise. If it is only cut off, host 2 can
commit with host 3, come back from an old disk, and take its floor from host 1, which lacks that write. Host 2 cannot tell dead from cut off.

**Checked.** The first proof rests on the design's rule that any start may be from an old disk, and on commits by any two members. The second shows only that
a pact cannot be broken. Without pacts that wait would go, and the first would last for as long as a host is away. So the waits can be traded, and
`pact_after` sets the trade, but not removed. Going on with every channel in doubt is no way out: doubt holds back force closes, but the lost write may be an
accepted payment, and a peer could have the node sign a second state at one height.

**Test.** `waits::two_hosts_lost_at_once_wait_for_the_missing_one_or_an_operator` and `waits::a_host_that_was_cut_off_cannot_stand_in_for_a_lost_witness`
show the waits. The model loses a write if either is removed (`no_asking_both`, `no_letting_go`).
`waits::two_hosts_go_on_whenever_they_are_up` asks for what the brief does, and is expected to fail.
