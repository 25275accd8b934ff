# Root ran a command that the service's user had chosen

Rank 1. Fixed.

**Found** by a tester, a model, reading 0.7.0. The user `picket` owns `/etc/picket`, and `sudo picket upgrade check` or `sudo picket recover` ran its
`files.unseal_command` as root.

**Fix.** Under root the command runs as whoever else owns the file or a folder above it, with that user's groups and a clean environment. The folders count
because their owner can swap the file after it was read. With several such owners it is refused. It has a session of its own, away from root's terminal.

**Test.** `root_runs_the_command_as_the_user_who_can_change_the_settings`, which shows the bug only when it runs as root.

**Cost.** A command that needs variables from root's environment must now set them itself, as it already had to for the service.
