# Q-850: small changes wait behind a burst before they commit

- **Found by:** the [measurements of 0.4.0](../../measurements/release-0.4.0-one-machine.md) with 1,000 simulated stock brokers.
- **Symptom:** A probe's p99 during a burst was 262 ms, against 78 in 0.3.0.
- **Cause:** The controller thread was saturated, and each poll admitted a bulk request whose ISR changes then filled the queue of small changes.
- **Fix:** A bulk request waits while small work remains. [The decision](../../decisions/controller/saturated-controller-thread.md) has the bisection.
- **Cost:** While other work takes the whole thread, only ten bulk operations run in a second. A burst has twice as many ISR requests.
- **Test:** `BulkPriorityTest`.
