# steward 1: a crash of Postgres could lose a final mark

Rank 1. Fixed.

**Found** by a tester, a model, on 0.7.0. With `synchronous_commit = off`, Postgres crashed just after `commit`. LND then started beside the live Picket, and every channel was closed.

**Cause.** The exporter forced a sync only for SQLite.

**Fix.** Where the setting is weaker than `on`, the sessions that write the mark set it. A server with `fsync` off, or an etcd with `--unsafe-no-fsync`, can still lose anything in a power cut.

**Test.** `TestASettingOverridesEitherFormOfDsn` covers only the DSN, since CI has no Postgres. The tester's script ran against a real one.
