# forge 1: an instance that reads the log from another host throws most pages away, and fills the link

Rank 2. Fixed, but for the time that one copy takes. It needs links of about 100 Mbit/s or less between the hosts.

**Found.** By an independent tester, a model.

**Showed.** With its own store member down, a standby took 16 to 24 s and 150 to 236 MB to load 11 to 22 MB, at 100 Mbit/s.
At 50 Mbit/s and with 4,000 channels, a cold takeover took 13 to 29 s. When a host returned and the active's host died 3 s later,
no payment settled for 15 s, against 6 s if the returning host's instance stayed off.

**Cause.** A watch's news wait behind a page on the same connection. After 300 ms without any, the tail turned to another member, and
forgot the page, which still came. It did the same with a page that took over 500 ms, and went back to that limit after each success.

**Fix.** A page outlasts a change of the watched member, and one that comes late is read all the same. A page is waited for 500 ms,
and twice as long as the last one took, up to 2 s more. That ends with the load. Every batch is verified as before.

**Test.** `a_load_over_a_slow_link_reads_little_twice`, which failed first. On the real programs, at load averages of 60 to 100, the standby
had loaded 12 MB at the first look, after 4 s, and had received 12 MB. The cold takeovers took 5, 7 and 10 s.

**Cost.** If a member stalls with a page under way, another is asked 500 ms after the page was, and not as soon as it shows a newer
head. After slow pages that is up to 2.5 s. A standby that keeps up reads no pages.

**The second cause.** A returning host's member and its instance each fetched the log over the one link, while the quorum waited for the member.
We had not let the instance wait, since a member that is being sent a snapshot looks to the tail like one that is cut off for good.

**Its fix.** The member's own report tells them apart. While it hears a leader, is behind, and is not held up by its disk, the instance reads only from it. That ends
500 ms after the last such report, and after 30 s in any case. `a_load_leaves_the_link_to_a_member_that_is_catching_up` was expected to fail. It now gives the tail that word, and passes.

At 50 Mbit/s, with 4,000 channels and 400 payments a second, a host returns after 40 s, and the active's loses power 3 s later. Three pairs of runs, at load averages near 100:

| | First forward, s | 99% of channels, s |
|---|---|---|
| Before | 20.2, 20.1, 20.5 | 29.0, 40.3, 25.5 |
| After | 11.3, 12.9, 11.3 | 15.9, 16.8, 11.4 |

**The third cause.** In the run that we traced, the member took 11.6 s to catch up with a store of up to 94 MB, of which the state is a tenth or less.

**Its fix.** Once only two members have run for 10 s, a checkpoint is wanted at four times the state's size, and no longer at twelve. It still waits for a quiet moment.
With `experiments/resumption/thin-link.toml`, three runs each on 16 cores of a busy machine. The first run without it was built as shipped, and the rest with our own crates at `opt-level = 1`:

| | First forward, s | 99% of channels, s |
|---|---|---|
| Without it | 7.7, 7.8, 7.8 | 10.3, 9.9, 10.1 |
| With it | 5.3, 5.3, 4.9 | 8.4, 6.9, 6.3 |

It costs about a tenth more bytes for as long as the member is away. `the_log_is_kept_short_only_while_a_third_member_has_long_been_away` fails without it.

**What bounds the rest.** With one host lost, a commit needs the returning member's disk, and Raft acknowledges nothing after a gap. So up to five times the state must pass the link first.
Cutting that to twice the state would make images half of all writes, on the same thin link. With arbiters the quorum does not need that member.
