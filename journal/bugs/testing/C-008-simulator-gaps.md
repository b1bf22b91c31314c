# C-8: no seed had several directories, compaction or delayed requests on a shared connection

- **Found by:** a review of the checks.
- **Symptom:** the simulator passed although the bugs of directory moves, tombstones and delayed requests existed.
- **Cause:** simulated brokers had one directory and no compacted topic. Simulated producers opened a connection for each request and used
  `transaction.version` 2, so no seed reached the rules of [delayed-requests.md](../../decisions/coordinators/delayed-requests.md).
- **Fix:** the scenarios `compaction` and `shared-epochs`. In the second, a producer keeps its connections and its epoch, and single requests and
  markers arrive after their retries, on sockets that still appear open.
- **Test:** `ClusterScenarioTest`. `PlantedTransactionBugTest.catchesEveryPlantedBugInTheOrderOfRequests` removes three rules of order, and seeds 0, 51 and
  69 then read aborted records.
- **Cost:** about 2 minutes of one test process.
- **Of the same kind:** held requests, OffsetCommit and heartbeats are not simulated. `DelayedRequestTest` and `CommitOrderTest` cover them.
