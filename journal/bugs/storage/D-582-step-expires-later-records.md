# D-582: a clock step deleted later records early

- **Found by:** an independent test of the fix of [R-15](../replication/R-015-follower-clock.md).
- **Symptom:** a single node's clock stepped by 1 hour, with a retention of 40 s. Records that a producer with a right clock wrote 34 s later were deleted within 14 s.
- **Cause:** `ClockSteps` accepted a step after one retention period, as if all later timestamps came from the stepped clock.
- **Fix:** a step ages a segment only if its greatest timestamp would otherwise be in the future ([the decision](../../decisions/storage/second-clock.md)). Retention and `min.compaction.lag.ms` use that rule.
- **Cost:** until the broker restarts, a right step can delay the expiry of records by its size, and by at most the retention period plus 1 hour.
- **Test:** `ClockStepsTest.appliesAStepOnlyToTimestampsOfTheSteppedClock`.
