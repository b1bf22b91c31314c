# Q-50: a transaction stays open after a restore (open)

- **Found by:** an independent test of operations.
- **Symptom:** The quorum was restored from a backup that predates `__transaction_state`. A transaction that was open stayed so, and hid all later records from `read_committed`.
- **Cause:** The coordinator's logs become strays, so no coordinator knows the transaction. A partition of that topic that has since left all its brokers should do the same; that was not run.
- **Attempt:** Adopting a stray was prototyped as a script on real processes, not in the broker: create the topic again, and replace its log by the stray with the new topic id.
  Broker 101 registered after the backup, and held the topic with 102. A transaction wrote to 103. Then 102 and 103 stopped, the commit was acknowledged, and the quorum was restored.

  | Brokers that return | Adopted stray | Result |
  |---|---|---|
  | All | 101's | The transaction commits |
  | 102 and 103, which are all that the restored quorum knows | 102's | The acknowledged transaction is aborted |

- **No safe automatic fix exists.** In the second row, every reachable disk can be the same as in a history in which the producer never committed, or aborted. One history requires the commit, and the other forbids it.
  Only 101 tells them apart, and no rule says how long to wait for it: the replicas and the ISR were in the lost records, and a broker's copy of those can be outdated too.
  A stray with `PrepareCommit` proves nothing either, since it can be a former leader's unreplicated tail. Only an operator knows that every broker is back.
- **Left to try:** nothing automatic.
- **Mitigation:** Step 8 of [Lost majority](../../../docs/operations/recovery.md#lost-majority) finds the transaction, reads its state from the strays and aborts it.
  An independent test that followed it lost a committed transaction's offsets. The step now restores them, which another independent test ran successfully on real processes.
- **Test:** `RestoredMetadataTest.toolAbortsATransactionWhoseCoordinatorStateIsLost`. Expected to fail: `KnownRestoreBugsTest.endsATransactionWhoseCoordinatorStateIsLost`.
