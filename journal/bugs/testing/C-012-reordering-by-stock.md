# C-12: the fault harness blamed Towline for a batch that stock had reordered

- **Found by:** `RandomFaultTest.keepsEveryGuaranteeWithStockBrokers` with mixed brokers, in one CI run on a busy machine.
- **Symptom:** nine records failed with OUT_OF_ORDER_SEQUENCE_NUMBER after 120 s, and another partition had a producer's records out of order.
- **Cause:** a stock leader was cut off before it had replicated a producer's first batches. Its stock successor had no state for that producer, and
  [accepted](../../../docs/reference/compatibility.md) a later batch first. Its log shows "0 (incoming seq. number), 79 (current end sequence number)" from then on. At the delivery timeout,
  the Java client failed the oldest batches, and sent the rest in a new epoch. By then a Towline broker led one of the partitions. Only stock brokers had led either until the reordering.
- **Fix:** both are counted as stock's if the history shows that stock appended a later record first, and that this one was acknowledged while the earlier one was unanswered.
  The faults, the seed and the workload are unchanged.
- **Test:** `ReportTest.attributesReorderingToStockOnlyIfItAcknowledgedTheLaterRecordFirst` and `.rejectsSequenceFailureOfARecordThatWasStoredInOrder`.
- **Review:** an independent review of that run confirmed the cause. Of its four mutated histories, one passed: Towline reordered the skipped records among themselves.
  That now fails (`.rejectsReorderingAmongTheRecordsThatStockSkipped`).
- **Cost:** none.
