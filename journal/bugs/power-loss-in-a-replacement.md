# A power loss within a replacement

A lead of a tester's, a model: the old machine has saved that it is retired, the others have not, and all lose power.

**Not reproduced** where the other two logs hold the step as committed. They learn the roster from there, and admit the newcomer:
`a_power_loss_after_only_the_old_machine_has_saved_its_replacement_needs_nobody`.

**Not tried:** the old machine led, and neither other log has synced that the step committed. By reading, the two then wait for the old machine, as after any power loss with one host gone,
and `picket store confirm disk-not-restored` ends that. Showing it needs a disk that drops exactly those writes.
