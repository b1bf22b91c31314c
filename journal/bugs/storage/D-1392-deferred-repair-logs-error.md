# D-1392: a repair that waits for a later segment logs an error, and then no other

- **Found by:** [an independent test of the order of repairs](../../checks/repair-order-and-registration-fixes.md). No release has this bug.
- **Symptom:** a repair that succeeds moments later logs "Cannot repair". If it then fails for a lasting cause, it logs nothing.
- **Cause:** the wait of [D-1211](D-1211-repair-before-later-damage.md) counted as the one failure that a repair logs.
- **Fix:** that wait logs nothing. The later segment's repair logs its own failure. It has no cost.
- **Test:** `CompactedRepairTest.logsTheFailureOfASegmentThatHasWaitedForALaterOne`.
