# check 1: six answers about own payments disagreed with the wire

Open, untraced, and with no test. If the node is at fault, it is a wrong answer.

**Found** by the independent check, in the form `proxy` with seed 116161, on a machine that could not keep up.

**Showed.** "Every host tells a payment's true outcome" failed for 6 of 676 answers. No payment was made twice, and the books agreed.
The record was not kept, so it is unknown what the answers were.

**Tried.** Five more runs of that seed had 4,581 answers, and all were right. Two of those runs had a far larger backlog.
