# The sealed seed

## The problem

The seed lay in plain text on three hosts, so any stolen disk or backup of `/etc` gave away the node. Encrypting it adds two ways to lose: a key service that is away when a host must take over,
and a key that is lost with the hosts.

## The options

| Question | Chosen | Rejected, and why |
|---|---|---|
| The envelope | age, to two keys: the hosts' and a recovery key | A passphrase needs someone at each restart. Our own envelope on ring is smaller, but only Picket could open the copy |
| Which age keys | The hybrid post-quantum ones | X25519, as first designed: the library has deprecated it and will turn it off by default, and this file must open for years. The price is age 1.3 or later |
| The file | `seed` itself, replaced by one rename, and armored so that it is still text | `seed.age` beside it: a kill leaves both, and every reader and copier needs a rule for that |
| Who unseals | The parent, once. Each instance gets the seed through a pipe | Each instance: one exits after every epoch, so two handovers during an outage of the key service would leave no standby |
| Loading the credential | A drop-in that the operator adds | A line in the package's unit: every upgraded host would depend on it, and no test here runs systemd |
| A host without its key | The parent answers on the health port alone | Answering the other hosts too: they take any answer on that port for an instance. So `picket status` shows only that it is silent |
| Proof that a copy exists | A code that only the check prints, kept as a shared setting | A check that calls the API: the safe's machine would need a network and a token, or the recovery key would come to a host |
| When that is required | Whenever the seed is sealed | Only on mainnet: a rehearsal on signet would then skip the step |

The code covers the seed and the imported keys, and not the recovery key. An old copy with its old key is still good, and the hosts differ while the keys are being changed.
The check refuses the hosts' key, and a machine that has a store. That guards against a shortcut, and not against an operator who insists.

## What failed

- **The parent first kept only a seed that it had unsealed.** One that had started on a plain seed read the file again for each instance. After `picket seed seal` it so came to need the key, and
  with a systemd credential it has none until the service restarts. The cluster test lost that host at its next takeover. Now every seed is read once.
- `picket members replace` copied a host's files as text, and knew nothing of `imported.keys`. A new host would have lacked the node's id.

## Not tried

No test runs under systemd or with a TPM. The credential is tested as the file that systemd would provide.
