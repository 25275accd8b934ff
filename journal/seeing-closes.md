# Seeing closes and money

**The problem.** In a trial, 8 of 15 channels closed within minutes, one by a cheat, and no alert fired. No metric had a balance.

| Question | Chosen | Rejected |
|---|---|---|
| How to count closes | Gauges, read from the closes in the log | Counters, which start from 0 at a takeover. A close and a takeover often come together |
| How long an alert lasts | A cheat until its channel is settled, and a forced close for 6 blocks | One period for both. A large node has forced closes every day, so that alert would never end |
| Which alert | One for each | `PicketNeedsOperator`, which a cheat would hold for 100 blocks, hiding what needs action |
| Where balances are served | The API's port, for a token | The health port, which promises to show no balance |

The balances are the private page's, so scrapes and pages together cost the node one count in 10 s.

**Not built:** a metric of each takeover's cost to payments, a dashboard, and the reason for a close outside the log. The new rules and the
scrape job have not been run in a real Prometheus.
