# console 6: an alert recommends a dangerous command without its condition

Rank 2. Fixed.

**Found** by an independent tester, a model.

**Showed.** `PicketStoreAwaitsDiskConfirmation` said to run `picket store confirm disk-not-restored`. On a disk that was restored, that can lose whole channels. Only the manual said so.

**Fix.** The alert gives the condition first, and then the loss. We searched the alerts and the programs' messages for every such command. The witness's alert, `picket store status`,
a refusal of `override`, and the advice for `--receipt-lost` and `node.allow_unfenced` had the same gap. The others give their condition, or point to a `--help` that does.

**Test.** `no_advice_or_alert_names_a_dangerous_command_without_its_condition` reads the store's advice and every rule.
