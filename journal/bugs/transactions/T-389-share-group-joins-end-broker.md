# T-389: a burst of new share groups ends their coordinator

- **Found by:** an independent test of memory budgets.
- **Symptom:** the first members of 200 groups joined on a topic of 3,000 partitions, and a broker of 256 MiB exited with an OutOfMemoryError.
- **Cause:** each initialization held a key, futures and a retry loop for every partition, without a reservation.
- **Fix:** a change reserves its memory first, and has at most 500 calls in flight (`ShareCalls`). Heartbeats start changes of at most 4 MiB on a broker, so that groups complete in turn and the calls leave memory for the state.
- **Cost:** a member of a new group can wait for other groups' initializations. One round trip for each 500 partitions.
- **Test:** `ShareGroupTest.boundsTheCallsOfManyNewGroupsAndInitializesThemAll`.
- **Regression, before any release:** a run's reservation stayed until the next measurement, so 60 deletions within a second filled the pool and the others were refused. `budgets/freed-share-state-blocks-groups` showed it.
  A run now releases its reservation as it ends (`ShareGroupTest.releasesTheMemoryOfItsCallsBeforeTheNextMeasurement`).
