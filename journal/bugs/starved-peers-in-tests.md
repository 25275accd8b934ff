# On a loaded machine, the tests' peers were starved

A bug in the lab, and none in the node.

**Showed.** `uplink`, `overlapping_disks`, `one_way_links` and `rolling_trouble` failed together, with 10.0 to 11.8 s against 10. The first three had started 27 to 30% of their payments late.

**Wrong guesses** were the tunnel's changes to the transport, and a timer of 10 s. Commit 2b1bbd6 was slow too, and the faults of those runs took anything from 0.1 to 11.8 s.

**Cause.** Linux's autogroups divide the cores among sessions. Each service of each host had a session, and the peers of all tests shared one.
In slow runs the peers took 3 to 5 s at p99 to answer a signature, and one took 17 s to reestablish, which the node answered in 0.6 s.

`resume_p99_s` at a tenth of the size, the two versions side by side on 32 cores:

| Workload | The labs' session | Load average | e253a8d6 | 2b1bbd6 |
|---|---|---|---|---|
| `uplink` | One for 14 labs and a compiler | 300 | 37.7; 24.1; 22.4 | 23.4; 23.5; 19.6 |
| | One for 3 labs and a compiler | 300 to 190 | 1.8 | 1.7 |
| | One each, at that same time | 300 to 190 | 1.7; 1.3 | 1.2; 1.1 |
| `flapping-uplink` | One for 14 labs and a compiler | 300 | 10.6; 8.6; 5.2 | 7.8; 10.9; 4.3 |
| | One each | About 200 | 0; 0.2 | 3.2; 0.4 |
| `overlapping-disks` | One each | 90 to 230 | 1.4 | 1.1 |
| `one-way-links` | One each | 90 to 230 | 4.6 | 4.8 |
| `rolling-trouble` | One each | 90 to 230 | 2.4 | 3.4 |

The load differed between rows, so only the second and third compare sessions alone. There the peers' threads ran for 12 s, and waited for a core for 160 s against 70 s.

**Fix.** Each test that has a sandbox starts a session. No limit, workload or seed has changed.

**Test.** `a_test_has_a_session_of_its_own`, which failed without the fix.
