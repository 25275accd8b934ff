# forge 1: an instance that reads the log from another host throws most pages away, and fills the link

Rank 2. Partly fixed. It needs links of about 100 Mbit/s or less between the hosts.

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

**Left.** The returning host still costs 11 to 14 s at 50 Mbit/s (three runs), and 4 s at 100. Its member and its instance each fetch the log
over the one link, and the quorum waits for the member. The first pages can also be sent twice, before their speed is known.
`a_load_leaves_the_link_to_a_member_that_is_catching_up` shows the former, and is expected to fail.
To have the instance wait for its own member was weighed and not built. A member that is being sent a snapshot looks to the tail like
one that is cut off for good, so the wait would delay the takeovers that need this instance.
