# Q-50: a transaction stays open after a restore

- **Found by:** an independent test of operations.
- **Symptom:** The quorum was restored from a backup that predates `__transaction_state`. A transaction that was open stayed so, and hid all later records from `read_committed`.
- **Cause:** The coordinator's logs become strays, so no coordinator knows the transaction. A partition of that topic that has since left all its brokers should do the same; that was not run.
- **Open; no fix was built.** An automatic abort would lose data: EndTxn is acknowledged before the markers are written, so an open transaction can be a committed one,
  and only the stray tells. Adopting the strays as the new topic's logs remains to be tried; it must find the latest copy among brokers that may be absent.
- **Mitigation:** Step 8 of [Lost majority](../docs/recovery.md#lost-majority) finds the transaction, reads its state from the strays and aborts it.
  An independent test that followed it lost a committed transaction's offsets. The step now restores them; that part was not run.
- **Test:** `RestoredMetadataTest.toolAbortsATransactionWhoseCoordinatorStateIsLost`. Expected to fail: `KnownRestoreBugsTest.endsATransactionWhoseCoordinatorStateIsLost`.
