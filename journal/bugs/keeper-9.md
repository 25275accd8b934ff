# keeper 9: lost runs are not judged as the runbook says

Rank 3. One of three parts is fixed.

**Found** by a tester, a model, on 0.7.0.

| Part | State |
|---|---|
| A manifest that is lost on running hosts goes unnoticed | They now [write it again](listed-21.md) |
| A write-off finds nothing lost until the active has read its own bad block | Open, with no test. It should ask the other hosts which runs they take for lost. A handover is the way round |
| An unreadable last copy counts as lost | Open, with no test. The copy is judged by the other hosts' answers alone |
