# T-1322: a Java consumer stops reading a partition after a broker's isolation (open)

- **Found by:** an [independent test of the promises](../../checks/promise-check-0.5.0.md#find-a-java-consumer-stops-reading-a-partition-for-5-minutes). Release 0.4.0 and stock have it.
- **Symptom:** a leader is cut off from the other nodes, but not from clients. A Java 4.4.0 consumer of either protocol gets its metadata from that broker, and takes a position with the successor's leader epoch.
  After the fault it reads its other partitions but not that one, without an error, until `metadata.max.age.ms` (5 minutes). That hit 1 and 2 of 40 consumers in two runs, 3 on 0.4.0 and 4 on stock.
- **Cause:** the client's. The position awaits validation and has no leader. The client refreshes its metadata once, gets the older epoch again, and requests no further refresh.
  Towline's part is the outdated Metadata response of [R-62](../replication/R-062-isolated-leader-names-itself.md), which the guarantees allow.
- **Not tried:** an isolated broker could close a connection instead of answering Metadata. It cannot tell its isolation from a pause of the other nodes, in which such closes
  [lost acknowledged records of kafkajs](../replication/R-1200-acks-zero-retains-memory.md).
- **Expected to fail:** `SuccessorLookupTest.consumerWithASuccessorsEpochResumesAfterTheIsolation`.
