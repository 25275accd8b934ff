# Containers

A tester, a model, found nothing to deploy with but the package: secrets of mode 0440 were refused, and behind NAT the store could not bind its address.

## Secrets

Mode 0440 is taken, and nothing wider. 0640 stays refused, since a umask of 027 makes it by accident. Asking whether the process is in the file's group
was left out: a shared group passes that too, and `sudo picket` would fail it.

## `bind`

Within a machine, its own address *is* `bind`. That one substitution serves the listeners, the machine's calls to itself, which a NAT need not pass back, and the check of
the certificate that answers them. Only what is announced to peers keeps the listed address.

- A loopback `bind` is refused, because a host on the loopback runs without its packet filter.
- The active writes each relay's address into the packets that it sends. So a relay with a `bind` names that address in its grant. Others answer as 0.8.0 does.
- Pods turned out not to need it. The kubelet writes a pod's own name into its `/etc/hosts`, and hosts by DNS name already follow a new address.

## The manifests

These choices were made by reading. Only the chosen ones were run.

| Question | Chosen | Not chosen |
|---|---|---|
| How many StatefulSets | Three, each with its own Secret | One, in which every pod would have every host's key |
| Updates | `OnDelete`, and evictions under a disruption budget | Rolling updates, which heed no budget. In order, the first pod is never ready alone. In parallel, the next goes while another is down |
| Entry | `proxy`, behind a Service | No entry, with only the active ready: readiness could then not mean that the next host may go |
| Capabilities | `setpriv`, from root to the service's user | Staying root, whose files the store's container could not read |
| `store init` | By hand | An init container, which would found a store on a disk that was lost |
| Liveness probe | None | One that ends the parents, whose memory vouches for the disks |

## What was run

Kubernetes 1.34.3's API server, scheduler and controllers took the manifests with strict validation. A script played the kubelets: it ran each pod's containers under runc, with their
commands, users, capabilities, mounts and probes, and Podman's seccomp profile. Each new pod had a new address, which its name showed 5 s later. Volumes were tmpfs. The lease was 1 s, on a
crowded machine, and one LND paid another through the node, one payment at a time.

| Step | Payments in two runs | Failed | Slowest |
|---|---|---|---|
| A handover | 10 | 0 | 0.2 s |
| Each host evicted in turn. A second eviction meanwhile was refused | 141 | 0 | 1.6 s |
| The active's pod killed, with its link down | 44 | 0 | 1.3 s |
| All three pods deleted, in one run. They stopped one after another | 56 | 0 | 13 s |

The tower's unit first ran at the same time, under systemd 252 in `systemd-nspawn`: it followed two channels, came back after a kill and a reboot, and needed no change. It punished nobody there.
