# N-23: the largest token check interval made the controller spin

**Found by:** a test of failures that were reported for other brokers (redpanda#4171).

**How it showed:** With `delegation.token.expiry.check.interval.ms=9223372036854775807`, an idle controller used a whole core.

**Cause:** The due time overflowed.

**Fix:** `TaskSchedule` saturates it.

**Test:** `TaskScheduleTest`.

**Cost:** None.

**Of the same kind:** The controller's other periodic tasks use the same schedule.
