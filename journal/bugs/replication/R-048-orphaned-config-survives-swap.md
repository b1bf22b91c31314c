# R-48: An orphaned topic config survives a broker's swap

- **Found by:** an independent test of the operator's procedures
- **Symptom:** A topic was re-created while a stock broker had its predecessor's `retention.ms`. After the swap only that broker had the value, no
  request deleted it, and as the leader it deleted unexpired records.
- **Cause:** [R-43](R-043-orphaned-topic-configs.md) drops such configs at the TopicRecord, but stock's snapshot already had the topic.
- **Fix:** Before its conversion, a broker compares its topic configs with the quorum's. If it has a key that the quorum lacks, it [renames its metadata log to a stray](R-055-swap-deletes-metadata-copy.md) and
  copies it again. That also works beside stock controllers.
- **Test:** `OrphanedConfigSwapTest`
- **Cost:** The first start reads the metadata from the quorum. A key that is deleted during a broker's swap causes that copy too.
- **Second fix:** A broker no longer starts on its own copy without a quorum. It waits for `initial.broker.registration.timeout.ms`, which blocks nothing, since it could not register either.
  A voter cannot discard its log. `preflight` and the first start of a combined node compare its configs with the quorum's at the same offset, so that a later deletion is no difference,
  and refuse a key that can lose records. Other keys are ignored, because stock releases drop those that they no longer know.
  Test: `OrphanedConfigSwapTest.refusesAVoterWithAnOrphanedConfigUntilItIsDeleted`.
- **Third fix:** A controller without the broker role makes that comparison too, at its first start after stock. It refuses only if the quorum still has the log up to the end of [their common prefix](../migration/M-722-swap-refuses-uncommitted-tail.md).
  An uncommitted record or a later deletion could otherwise refuse a healthy voter. That start can wait for one failed request to the quorum. Test: `OrphanedConfigSwapTest.refusesAControllerWithAnOrphanedConfigUntilItIsDeleted`.
- **Open:** Nothing differs if the leader's snapshot has the config too, as a sole voter's does. It then equals one that an operator has set. A voter that starts without a quorum cannot wait
  for one, so only `preflight` checks it. Expected to fail: the test of R-43.
