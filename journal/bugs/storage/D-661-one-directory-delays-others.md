# D-661: one stalled or full log directory delays the others (one part is open)

- **Found by:** an independent test of the memory budgets.
- **Symptom:** Each was seen once. Four reads that stalled in one directory blocked the uncached reads of the other; three did not. While one directory was full, `acks=1` waited for the ISR in the other too, and timed out behind a delayed follower.
- **Cause:** `BrokerServer` has four reader threads for all directories. Beside a controller of 0.4.0, `FullDirectoryReporter` makes the whole broker wait for its ISRs.
- **Fix:** `DiskThreads` has a pool for each directory, and a response changes threads with the directory. `ExpectedElections` limits the wait to the partitions that a controller counts as full.
- **Same kind:** A full or overloaded directory refused a whole Produce request. That included partitions in other directories, and those with another leader, whose client then refreshed no metadata.
  It now redirects those that it does not lead, and from Produce 8 on refuses only its own. Earlier versions can be kafkajs's, which [loses records](../transactions/T-003-partial-refusal.md) after a partial refusal.
  Timestamp searches shared one pool, and now run on the threads of each partition's directory. DeleteRecords synced every directory, although its low watermark already waits for the durable start offset; that sync is removed.
- **Cost:** Up to eight more threads for each directory.
- **Test:** `DirectoryIsolationTest`. `ElectableReplicaTest.deletionWaitsUntilTheStartOffsetIsDurable` covers a deletion's durability, but no test its independence of other directories. No real client has run against the former refusal or a stalled directory.
- **Open:** A response is read in order, so it waits for each of its directories. Expected to fail: `.answersForOneDirectoryWhileAnotherIsStalled`. DescribeLogDirs reports every directory, so it stays on the common pool.
