# A newcomer's trial of the manual

The newcomer was a model, not a person. It ran Picket 0.7.0 from the README and `docs/`, and did not read the source. It
had seen the scripts that make the test machines, which include the install commands, and it read the shipped alert
rules. So the trial says less about the first install than about what follows.

## What it did

The hosts were systemd-nspawn containers with the Debian package, default settings and a floating address. The operator
was an ordinary user with `sudo`. One Bitcoin Knots ran on regtest, and one LND was the peer.

| Task | Result |
|---|---|
| Install three hosts, fund the wallet, open a channel | The commands worked as written |
| Use `lncli` | The manual's first command failed. Once past that, `lncli` read, paid and made an invoice |
| Replace the active host with a machine at a new address | It worked. All 35 payments made meanwhile succeeded |
| Stop one host's services, and then two hosts' | `picket status` named them, and the on-call page's command mended it |
| Stop bitcoind | Status and metrics showed it. The node resumed by itself once bitcoind ran |
| Let a peer's channels raise the reserve above the wallet | Status and metrics gave the shortfall. Paying it ended the alert after one block |

## What the manual got wrong or left out

Most faults had one cause: the user `picket` and the operator cannot read each other's files. All are corrected.

| Page | Fault |
|---|---|
| Macaroons | `picket macaroon bake` could not write its file. Nothing said where `ca.crt` and `lncli` come from. The example called one host, not the floating address |
| Several | `picket certify` could not read `ca.key`. It works as root, and leaves the files' owner as it was |
| API | The tools' examples named files that an ordinary user cannot read |
| Install | Nothing said that bitcoind must accept the hosts' calls, or that a former active is briefly `unreachable`. The sample status lacked its first lines |
| Replace a host | The new folder cannot be copied without `sudo`. Step 5 could be read as deleting the last `ca.key`. Step 6 left the old services restarting every second |
| On call | It did not say that a stopped bitcoind meets five alerts' conditions, or to start bitcoind. It did not explain `parked`, or that a deposit to the reserve must confirm |

## Not tried

Prometheus did not run, so the alerts were judged from the metrics and the rules. Arbiters, a sealed seed, clouds,
firewalls, upgrades, recovery, `lncli profile add` and `make deb` itself were not tried. Files moved between the machines
without `ssh`, and bitcoind had a plain password in place of `-rpcauth`.
