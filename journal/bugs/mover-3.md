# mover 3: the move passed beside a running LND

Rank 2. Fixed.

**Found** by a tester, a model, on 0.7.0. An LND was restarted with its API elsewhere, or an etcd standby took over. It sent peers its old state, and they closed every channel.

**Cause.** The only test was one TCP dial, and a wrong address read as stopped.

**Fix.** `prove` and `try` also ask the database: SQLite's locks, Postgres's sessions, and etcd's election. The stamp records the address at which LND answered, and that is dialled too.

**Tests.** `TestTheDatabaseShowsAnLndWhoseApiIsElsewhere` and `TestTheStampRemembersWhereLndAnswers`. CI has no Postgres.

**Left.** An LND on etcd without an election, started on another machine, leaves no sign. Until it next writes, the database and every address that the move knows answer just as if it were off, and the move must then go on.

**Cost.** Another program with the SQLite file open, or with an unnamed Postgres session, must stop for the move.
