# R-39: A registration that precedes the fencing keeps partitions offline

- **Found by:** an independent test that checked client histories
- **Symptom:** After 3 of 21 power losses with one broker absent, the other two did not suffice for a log comparison.
- **Cause:** A registration was accepted as soon as the predecessor's lease had ended. It removed that broker alone from a full ISR, without
  the step of the fencing that keeps a silent ISR complete ([R-21](R-021-offline-after-power-loss.md)).
- **Fix:** A new process is refused until its predecessor is fenced.
- **Test:** `BrokerLifecycleTest.registrationBetweenTheEndOfALeaseAndItsFencingKeepsTheIsrComplete`
- **Cost:** Such a registration waits up to 100 ms longer, and for the fencing of brokers that failed before.
