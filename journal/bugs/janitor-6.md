# janitor-6: `upgrade stopped` needs the seed's key, and the manual did not say so

Rank 3. Fixed in the manual.

**Found** by an independent tester, a model, on 0.9.0.

**Showed.** On a sealed cluster, step 2 of the runbook ended with "cannot unseal the seed", while the node was stopped. With the credential it works.

**Fix.** The runbook says so. The error still does not give the `systemd-run` line, as that of `upgrade check` does.
