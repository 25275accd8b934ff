# Faults and audits from outside the node

The lab must strike the shipped program and judge it without its word, with no hook in the product.
Only the chosen options below were built; the others were turned down on reasoning, not on trials.
Figures for one machine were taken on a loaded one (load 60 to 160 on 32 cores).

## Keeping a killed target down

A supervisor restarts its child after a second, and a fault must last `for_s`.

| Option | Verdict |
|---|---|
| Stop the supervisor too | It must live on: it releases the lease and vouches for the disk |
| Poll for new children and kill them | A race: on a busy machine the child runs for a while |
| Make the executable unusable | Differs for each program, and looks like a broken install |
| A seccomp filter that reports each `execve` | Chosen. The child dies before its first instruction |

The same reports give each instance's start time, which the audit needs. One side effect: a store
supervisor that starts while another fault holds its member down loses its `etcd --version` too,
exits, and is started again a second later.

## Disks

Shutting down ext4 on a loop device is the truest power loss, but needs root. Seccomp can delay a
sync but cannot undo a write. A FUSE layer does both without root. It writes through to the real
disk and keeps each overwritten page until the file's next sync.

The same pages give `old_disk` its snapshots. Copying etcd's 64 MB logs while it runs gives a torn
copy, and stopping it for the copy is a fault of its own. A snapshot here is a list of hard links.

A 2 KB write with `fdatasync` took 1.24 ms through the layer and 1.02 ms without (medians of 600,
interleaved). Runs with no disk fault do not use it.

Two mistakes: the first report of lost bytes said 64,000,000, which was etcd's preallocated spare
log and no data; and choosing the last snapshot *before* the wanted time let one late snapshot send
the disk back much further. It now takes the nearest and reports its age.

## Silence

Packets are dropped at the bridge: a drop in the host's own output path is reported to the sender.
Neighbour entries are fixed, or a silent host would turn into "no route" within seconds. A host that
loses power gets a new network namespace, because a killed process's sockets would otherwise keep
retransmitting after the heal.

Running `nft` took 8 to 21 ms. Stopping the processes first would give an exact start, but if `nft`
were slow the kernel timer would kill the instance and its resets would get out. So the drop comes
first, the clock starts before it, and only payments offered after it count.

## Clocks

Time namespaces do not cover the wall clock, and `LD_PRELOAD` does not reach Go. Rewriting
`clock_gettime` in the process's own copy of the vDSO reaches both programs, at the price of 72
bytes of x86-64.

## The audits

A watch tells when a commit was *seen*, which is later than the commit. Comparing messages with
that would accuse a correct node whenever the watch lagged. Proof needs the other bound: a
linearizable read that began after the message arrived and still lacks its batch. Replaying the log
in step with such reads needs no index of past commitments, so memory stays flat.

For superseded messages the peers' own record is too late and misses dials and handshakes. A packet
capture has the kernel's time for each.

| Build | Found |
|---|---|
| `release_before_commit`, 331 payments | 617 uncommitted messages |
| `resume_behind` | 1,048 uncommitted, starting with a batch that does not follow from the log |
| `no_send_check` and `no_kernel_timer` | 366 superseded packets |
| As shipped, five random schedules of overlapping faults, 200 channels | None of either. Two of the runs were invalid because the machine started payments late |
| As shipped, offered 5,000 attempts a second | None. No packet was missed, and the audit ended 0.5 s after the drain. The loaded machine did not sustain that rate, but completed over 10,000 a second while draining |

The sabotaged run showed a flaw: the first epoch's lower bound preceded its instance's start, so a
woken holder passed for a new process, and its dials were not counted. A run on separate machines
was invalid for 113 missed packets. The kernel counts drops before the ring exists; that count is now
discarded, and the later runs missed none.

## Separate machines

Three virtual machines of 4 cores (AMD EPYC) ran the hosts, installed from the Debian package. They
had no systemd, so the units' commands were run by hand as the `picket` user, and the units
themselves were not tried. A fourth, of 8 cores, ran the peers and the chain. Round trips were 2 ms
or more, through tunnels that use the machines' own cores. The load was `host-loss.toml`'s: 4,000
channels, 400 payments a second, no floating address. The limits were the promised 10 s.

The lab inferred each fault from its takeover. Against the injector's own record, the seven
inferred starts of one run kept the same offset to within 0.1 s.

**Mixed faults, 255 s, at f11e2b5: passed.** Partitions from the cluster (both ways and one way) and
from the peers, a 20 s pause of the active's host, a pause of both standbys' hosts, power loss on the
active's host with and without silence, and power loss on all three at once. There were 10 takeovers,
102,289 payments, none failed by the node, and no breach. The longest gap was 5.0 s, when the active
lost only its peers; after all three lost power it was 3.2 s, restart included.

**Twenty silent host losses, 400 s, at 220f719: passed,** with no payment failed. Each was a
partition from everyone, then power loss. Handovers moved the node onto the next victim. Seconds,
median / worst:

| Kind | Count | New epoch | No payment settled | First forward | 99% of channels |
|---|---|---|---|---|---|
| Host goes silent | 20 | 0.57 / 0.59 | 0.74 / 0.87 | 1.05 / 1.24 | 1.48 / 2.14 |
| Handover | 9 | 0.07 / 0.09 | 0.20 / 0.34 | 0.45 / 0.58 | 0.92 / 1.23 |

Both first forwards miss their targets (1.0 s and 0.2 s), as do the worst resume after a host loss
and the median after a handover (1.5 s and 0.7 s). First forward is overstated: the lab then counted
only payments offered after the new epoch, and now counts from the old holder's last commit. The run
was not repeated. A handover is timed from the old holder's last commit or packet, without the
command's own start. Time through the node was 15 ms at p50 and 45 ms at p99.

**Crashes, freezes and handovers in turn, at 220f719: not finished.** The machines were returned
after 380 of 460 s, so this run has no verdict and no audit. Its progress lines show no failed
payment. The times below run from the signal or command to the successor's own log line, across two
machines' clocks, so they are the node's word and leave out reconnecting:

| Kind | Count | New epoch, median / worst |
|---|---|---|
| Instance killed | 18 | 0.09 / 0.14 |
| Instance frozen | 18 | 0.57 / 0.59 |
| Handover | 18 | 0.11 / 0.15 |

An earlier, shorter run, the invalid one above, measured two crashes from outside: first forward
after 0.44 and 0.46 s, and 99% of channels after 1.8 and 1.3 s. It and the mixed run predate a fix
to the peers that had delayed some messages. The baseline commit was not run on separate machines.
