# Q-2: the `kraft.version` upgrade is acknowledged before it commits

- **Found by:** an independent test of the quorum.
- **Symptom:** UpdateFeatures succeeded, the leader crashed, and every voter had level 0.
- **Cause:** The future completed at the append in memory.
- **Fix:** `VoterUpdates` completes it once the high watermark passes the record, also for a repeated request. A resignation gives
  REQUEST_TIMED_OUT.
- **Test:** `VoterChangeTest.acknowledgesNoUpgradeThatHasNotCommitted`.
- **Cost:** One commit of latency for that request.
- **Same kind:** ApiVersions, the metrics and the validation of UpdateFeatures read the uncommitted level. `RaftStatus` now has the
  committed one. A node that had lost the leadership refused with a final error instead of a retriable one.
