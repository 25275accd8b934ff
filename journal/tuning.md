# Thresholds and rules too fine for the manual

The manual says what the node does. These are the exact rules behind some of its sentences, as they stood in 0.5.0.
The code is the authority, and each area's own entry says how its numbers were found.

## How the floating address moves

1. The active logs the addresses, ports and sequence numbers of each connection. The peer's handshake
   cannot complete before that has committed.
2. The address sits on a device, `picket0`. The instance drops it whenever it parks, its parent does so
   when it starts to die, and the kernel removes the device when it has ended.
3. A successor restores the connections that it can, adds the address, and announces it by ARP. It
   answers ARP requests itself, so `arp_ignore` may have any value.
4. It sends a bare TCP ACK on every other logged connection, with sequence numbers that a stateful
   firewall accepts. The peer answers, the successor's kernel knows no such connection, and resets it.
5. Announcements and ACKs are repeated six times over 80 s, in case one is lost.

## A host that is cut off

Each instance tests its *reach*. Twice a second it begins a TCP handshake with a chain source and with one of
16 peers, and tries all 16 if that one does not answer. It resets the handshake unfinished, so their programs
see and log nothing. `picket status` shows the result as `reach`.

| Situation | What happens |
|---|---|
| The active reaches no peer, or no chain source, for 3 s, and a standby does | It hands over to that standby |
| The active keeps losing them, and a standby does not | It hands over within about 4 s |
| No host does better | Leadership stays put |
| Peers answer again after 2 s or more | The active resets and redials the connections that are deep in TCP's backoff, pings the others, and drops those that do not answer in 2 s |
| The active reaches none, and no other instance answers it | It releases the lease, since it may be the one cut off. If it is the last instance, it takes over again |
| A standby does not | It lets the other standby go first in a takeover |

A chain source must also answer, and be up to date. A standby asks it in each round. The active goes
by its own polling, and allows a source that accepts connections 10 s more.

## When an unhealthy active hands over

Health is judged by progress: an instance is unhealthy when some part of it gets no work done. `picket status`,
the page and these endpoints give the reason once it has lasted 2 s.

| The active | New forwards | It hands over |
|---|---|---|
| has no chain source that answers and is up to date | wait after 10 s | [if a standby has one](../docs/operating/floating-address.md#a-host-that-is-cut-off) |
| has a source, and cannot get or use its blocks | wait 10 s after it is 3 blocks behind | 5 s later |
| stays 3 blocks short of a height that a standby's source had | wait after 10 s | 5 s later |
| has a chain thread that finishes nothing | wait after 10 s | 20 s later |
| has a store that is [nearly full](../docs/operating/runbooks.md#a-full-store) | fail | no |
| has a worker that finishes nothing | go on, on other workers | after 10 s |
| fails 4 of 10 tests of its reach, not all in a row | go on | at once, to a standby that failed none meanwhile |
| is starved of CPU: half of its workers are 150 ms late for 4 s, with under a quarter of a core each | go on | at once, to a standby whose threads get five times as much in a trial |

It hands over only to a standby that has passed every
[test of its reach](../docs/operating/floating-address.md#a-host-that-is-cut-off) for 5 s, and `picket history` gives the cause
as `unreachable`. A fault that only an active meets can follow the lease to each host. After two such
handovers in a row, the next active keeps the lease for a minute, and each after it for twice as long, up to
16 minutes.

A successor that reaches no chain source forwards for what was left of its predecessor's 10 s.

## Counting the balance

For that count, each worker waits until the
others have ended their turn, for 100 ms at most. The node makes five counts a second at most.
