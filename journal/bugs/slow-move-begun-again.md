# A move of 8 s ended after 14

Open, and **not traced.** It was seen in one of three runs of `zones-slow-move.toml` at `e1bef9e9`, on a quiet machine, and in none of three of 0.8.0 in turn with them.
The run's logs were not kept. Times are in seconds after the fault.

| | That run | The other two |
|---|---|---|
| The address was first requested | 0.17 | 0.15, 0.17 |
| It moved | **13.96** | 8.20 |
| Connections ended | **916** | 6, 8 |
| Added wait of channels, p50 / p99 | **15.5 / 50.7** | 9.09 to 9.23 / 9.96 to 10.15 |
| Payments over 10 s | **3,144** | 49, 28 |

No payment failed, and no safety check found anything.

**From reading.** The lab's router begins a move afresh when another host starts to ask, so one probably did at about 5.9 s. The active's patience of 20 s is too long to explain that.
The ended connections would follow: after 9 s the node [seeks every peer](../stuck-address.md) by its own addresses.

**Next.** Repeat the file until the address is late, and read `this host asks for the address` in each host's log. [Asking early](../asking-early.md) is new, and can have a host other than
the active's ask, so try that case in the simulation with a move of 8 s.
