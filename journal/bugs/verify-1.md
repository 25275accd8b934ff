# verify 1 to 3, 5 and 6: gaps in the fixes for early, moved and missing fundings

Ranks 1, 2, 2, 3 and 3. Fixed, and never released, but the third only in part.

**Found** by a tester, a model, who tried to break those fixes with LND.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| A batch had confirmed early and one peer had left. `picket fund` said "never broadcast", and the other peers' coins were lost too | A batch went through each step together | Once it has confirmed, each peer that waits is asked, and the error names the lost outputs | `a_batch_that_confirmed_early_opens_the_channels_whose_peers_still_wait` |
| A moved funding counted as sound at the next block | The service overwrote its note of the shard's short id | It keeps it | `a_reorganisation_that_moves_a_confirmed_funding_stops_its_channel_until_it_is_deep_again`, which had stopped one block too soon |
| A channel without its funding was listed as active, and payers got final failures | Only the checks on HTLCs knew | It is inactive and disabled, and the failures are temporary | `nothing_is_forwarded_from_or_over_a_channel_while_its_funding_is_missing` |
| Reading blocks again failed the forwards of younger channels | They were reported as missing halfway | Nothing is reported until the chain is whole, and forwards wait | Only the tester's script |
| A payment held wholly on a dead zero-conf channel was settled | No such part could block settling | They do if there is no other | `a_late_zero_conf_funding_blocks_settling_only_if_no_part_is_elsewhere` |

**Left.** No message tells a peer to stop sending over one channel, so it may still prefer that one to a sound sibling. A forced close ends that.
