# T-7: a deposed coordinator confirms heartbeats

- **Found by:** an independent test of the coordinators.
- **Symptom:** members stayed on a broker that was cut off from the cluster, while its successor gave their partitions to others.
- **Cause:** after a failed append the coordinator reloads, which a deposed leader never finishes. During a load, every classic heartbeat
  succeeded.
- **Fix:** a heartbeat waits up to 1 s for the load, and then gets COORDINATOR_NOT_AVAILABLE. Other requests get
  COORDINATOR_LOAD_IN_PROGRESS only after a leadership confirmation, and otherwise NOT_COORDINATOR.
- **Test:** `ClassicGroupTest.confirmsNoHeartbeatDuringALoad`, `OffsetsTest.reportsNoLoadWithoutAConfirmedLeadership`.
- **Cost:** during a load of over 1 s, classic members look for their coordinator again.
- **Of the same kind:** a current coordinator also confirmed expired members while it loaded, and the transaction coordinator kept its
  clients during an endless load. The same change fixes both.
- **Open:** FindCoordinator on the cut-off broker still names that broker. In the original case, 2 to 6 of 12 Java groups had two owners from 50 s after
  the cut, some for 40 s or more; the case often passes because it judges only its last sample. By inference, a refused member asks its idle connection,
  which leads to the same broker, and keeps its assignment meanwhile. Untried: close the connection instead while the partition's leadership is unconfirmed.
  `KnownIsolationBugsTest` is expected to fail.
