# Operating: true answers, crowded ports, and the package under systemd

## Three wrong answers

| What was seen | Cause | Now |
|---|---|---|
| `picket handover` failed after 15 s, though the handover had committed | The successor was cut off 0.2 s after it won. The command waited for a survey to show it as active, and the survey could not reach it | The takeover's record in the log is the proof. All three hosts are asked for it, since any one may be exiting or cut off |
| Five of 15 handovers in a long run were refused | In all five, the logs show that the named host was already active. The message said that it was not ready | That succeeds, and says so. A real refusal gives the standby's own reason |
| A new process said that it reached no quorum | "No write seen to commit in the last 2 s" is true of every process as it starts | It says nothing until it has heard from the store or waited 2 s. It is not ready meanwhile |

The first guess for the refusals was the third fault: a standby just restarted. The times ruled that
out. Every named host had held the epoch for 14 s or more.

## Idle callers

Each port served 128 connections and then stopped accepting. A caller that finished the TLS handshake
could keep its place for ever, with no token.

| Option | Verdict |
|---|---|
| Shorter idle timeouts | Callers that reconnect fill it again, and tools hold idle connections on purpose |
| A cap for each address | Tools, monitoring and the operator often share one machine |
| Close the least recently used connection | Strangers then displace a slow call of the operator's |
| Close the oldest stranger while strangers hold half, and otherwise the longest idle | Chosen, and the only one built |

A new connection is safe for 100 ms, so that a burst of real callers takes turns. A flood of more than
about 1,300 connections a second still delays callers in the kernel's queue: that is a firewall's job.

The hosts' mesh ports had no cap at all, and held 600 silent strangers out of 600. They now use the same
listener, and a caller is welcome once it has passed the mutual handshake and made a request.

## The time in a handover command

From the command's start to the new epoch took about 65 ms under load, and the command was the suspect.
On an idle cluster the whole of it takes about 20 ms: 5 to start the process, and the rest for a TLS
handshake, two calls, a question to the standbys, the release and the swap. That question opened a TLS
connection of its own. It now uses the one that the instances keep open.

| Idle, on loopback, three alternating runs of seven | To the new epoch, medians | To the command's exit |
|---|---|---|
| 0.1.0 | 19, 22, 24 ms (worst 30) | 210 to 218 ms |
| Now | 18, 17, 18 ms (worst 23) | 131 to 139 ms |

With 4,000 channels on a loaded machine it was 60 to 63 ms before that change, of which 49 to 55 ms came
before the old holder's exit. What load adds is probably parking 3,260 sockets and waiting for cores; it
was not taken apart. The two calls stay two, because naming the epoch is what makes a retry harmless.

## The package under systemd

Three Debian 13 containers (`systemd-nspawn`, systemd 257, etcd 3.5.16), each in its own network
namespace with a floating address, were set up from the manual. The lab attached to them. Under its
load they went through an upgrade, a killed instance, a killed parent, a killed store supervisor, a
stop, a power-off and boot, and a removal and reinstall. No payment failed and no safety check found
anything. That run's times mean little: it shared its cores with compilers, its takeovers came 2.5 s
apart, and 99% of channels took up to 16 s to resume.

| Found | Change |
|---|---|
| `sudo picket store init` left a folder of root's, and the member failed with a bare "Permission denied" | The unit names that folder, so systemd gives it to the user |
| `apt install` of a new build with the same version installed nothing, and said so only in a count | Every release raises the version |
| By default systemd stops a whole unit when the kernel kills one of its processes for memory. The supervisor must outlive its child (from systemd's defaults; not provoked) | `OOMPolicy=continue` |
| Exposure by `systemd-analyze security`: node 6.1, store 7.7 | 3.3 and 2.7, with a system call filter and kernel protections |

A rolling upgrade by the runbook, from 0.1.0 on etcd 3.4.23 to 0.2.0 on 3.5.16, at 4,000 channels and
400 payments a second, took 17 s and one takeover. No payment failed, and the longest gap was 0.18 s.

The runbook upgrades the active last, so in it an old standby follows a new active only if something
fails. Two more runs made the first upgraded host active for 45 s, across a checkpoint of its own, and
then handed back to a host on 0.1.0 before going on. No payment failed, and every safety count was 0.

## Newer etcd

3.5.16 and 3.5.30 needed no change: the flags and the write-ahead log are read alike. The first four lab
runs shared ten cores with each other and with compilers, and were invalid for late payments, with every
safety count at 0. On quiet cores all four passed. No 3.6 was to be
had. 3.5 warns that gRPC shares a port with HTTP, and offers `--listen-client-http-urls`.
That needs another port and was not tried.

## A fixture with a checkpoint

A checkpoint comes only after 16 MB of encrypted log, which stays in etcd's write-ahead log on three
disks and does not compress. So the fixture's maker defragments, and then has each member replaced in
turn: it returns with a snapshot and an almost empty log. Failed dust payments lengthen the log without
adding history, which keeps the checkpoint small. The result, with 10,175 forwards, is 0.5 MB.

## Following the manual of 0.5.0

A model that had not worked on the node ran the operating pages command by command, on four clusters of three hosts.
Each host had its own network, mount and process namespaces, and an overlay on `/etc`, `/usr` and `/var`, so the real
packages were installed and ran as the user `picket` with the units' capabilities. The peers were two LND nodes, and the
chain was Bitcoin Knots.

Substituted: `dpkg -i` for `apt install`, regtest for signet, and short scripts for `sudo` and `systemctl`. So the
units' sandboxing and shutdown order were not exercised, nor was real-time priority. A power loss killed a host's
processes and its link, but dropped no unsynced write.

| Followed | Result |
|---|---|
| `picket local`, and resuming it | Works. `picket wallet` and `picket channels`, pasted straight after mining, showed nothing yet. The page now says to repeat them |
| Three hosts; funding, single and batch opens, fees, both closes, a withdrawal and its bump, tokens | As written |
| Invoice, payment, rebalance, and the accounting commands | As written. The books matched whenever they were checked. `export --summary` has a running total by kind that can be negative, and the page now says to read its last line |
| Rolling upgrade from 0.4.0, with payments | 58 of 58 settled, with one takeover |
| The same, with an early handover to 0.5.0 | The node forwards, but both 0.4.0 instances restart in a loop as `loading` until they are upgraded. The runbook did not say so |
| Upgrade from 0.3.0, straight to 0.5.0 | Works. The runbook still named 0.4.0's package |
| Replacing a host, also with a new address | Works. Midway the new member advises `confirm disk-not-restored`, and the runbook now says to wait. It also forgot the offline copies of the other two hosts' files |
| Two hosts lost; all three, with one staying away; a lost witness | In the last two cases **both** survivors wait, and after a lost witness they need different commands. The runbook spoke of one host and one command, which left the node offline |
| Two emptied disks | The empty member advises `confirm disk-not-restored`, which is refused for an empty disk, and the refusal named no next step. It now names `override`, as the runbook does. The advice itself is unchanged |
| A damaged Raft log; one and two nearly full disks; raising the quota | As written. `picket status` does not tell the two levels of disk shortage apart |
| An old store under current marks; old data on all hosts | Refused, and halted on LND's proof. Putting back the newest folders ended both. But LND had force-closed both channels on seeing the old state, which the runbook did not mention. The node swept them |
| A channel in doubt with an HTLC | Alert, refusal to close, `vouch`, a close at the deadline, and the incoming channel stayed open |
| Total loss | `close-all` swept both channels. **`recover wallet` printed descriptors without checksums, and `importdescriptors` refused them.** No test had imported them. They now have checksums, the runbook gives the commands, and bitcoind found and spent the wallet's whole balance |

Not followed: a store that has reached its quota, `clear-halt` on a halt that remains, the table of mishaps during a
migration, `cargo install`, and loading the alert rules into Prometheus.

One false alarm came from the set-up. A Linux bridge takes the lowest MAC address of its ports, so removing a host
changed bitcoind's, and two hosts lost the chain. The node noticed, and handed over to the host that still reached it.

The concept pages lost their finest rules to [tuning.md](tuning.md) at the same time.
