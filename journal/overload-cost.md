# What a refusal costs

## The problem

At five times its highest rate the node [completed 678 payments a second](lines-for-room.md#overload), a third of that rate. The lab's peers alone need over 16 cores at that load,
so a machine with other work on it cannot show it. The question for one quiet machine of 32 cores: where do the active's two cores go at 10,000 offered a second, and which change gets 1,400 through?
The same machine is to say whether `busy.toml` still fails payments.
