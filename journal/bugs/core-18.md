# core 18: smaller waits and loops

Five entries. The first is fixed, and none was run again.

**Found** by a model that read the code and the journal.

| Entry | State |
|---|---|
| A last instance that reaches nothing restarts every few seconds | Fixed by the back-off of [fence 12](fence-12.md): `an_active_that_serves_nobody_and_hears_no_host_lets_go_ever_less_often` |
| One mark of 0.3.0 against one other is a tie | Meant. The second host's disk may have been restored with the store, so going on would be a guess |
| 99% of channels took 13.7 and 17.1 s after a site's uplink returned | Not confirmed. The lab judged both runs invalid, and an idle machine took 0.85 s. A backlog of 30 s is [core 3](core-3.md) |
| Each signature waits 40 ms for a standby once 6,000 HTLCs are pending | A matter of speed, and no promise |
| Parking may not reset over 15,000 sockets in its 60 ms | Not measured. The kernel timer then kills the active and the filter silences it, so the price is a takeover |
