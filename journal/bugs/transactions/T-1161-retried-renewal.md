# T-1161: the retry of a share renewal is confirmed after its lock has expired

- **Found by:** [an independent test](../../checks/streams-share-and-eviction-fixes.md) of [T-685](T-685-retried-acknowledgement.md), whose regression it is, by reading. The simulator reproduced it; no real client was run.
- **Symptom:** a renewal timed out, its lock expired, and its retry succeeded. The member believed that it held a record that others could acquire.
- **Cause:** a retry whose locks were not all held applied nothing and succeeded.
- **Fix:** such a retry applies its renewals, which fail with INVALID_RECORD_STATE without their locks.
- **Cost:** the partition has one error code, so an acceptance in the same request gets that error too, although it took effect.
- **Test:** `ShareLeaderStateTest.confirmsTheRetryOfARenewalOnlyWhileItsLockIsHeld`.
