# R-6: Cancelling a reassignment deletes the second copy

- **Found by:** an independent test that checked client histories, and an independent test of suspected defects
- **Symptom:** Records were acknowledged on one original and one added replica. The cancellation deleted the latter, and one lost disk then
  lost them.
- **Cause:** A cancellation required only one original replica in the ISR.
- **Fix:** It gets INVALID_REPLICA_ASSIGNMENT unless the original replicas in the ISR and the ELR reach the minimum, or the topic allows
  unclean elections. The message names the alternative: a reassignment to the original replicas, which waits for them.
- **Test:** `ReassignmentTest.refusesACancellationThatDeletesTheSecondCopy`. The cluster simulation now cancels in runs that lose disks,
  too.
- **Cost:** Stock accepts such a cancellation. Towline also refuses it if no added replica was ever in sync, which the metadata does not
  record.
