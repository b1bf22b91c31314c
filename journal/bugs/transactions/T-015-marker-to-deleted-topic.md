# T-15: a commit marker goes to a re-created topic's predecessor

**Closed under current Towline controllers**, also for a stock coordinator, by the [name reuse barrier](../../decisions/controller/name-reuse-barrier.md)
(`LaggingCoordinatorTest.refusesTheRecreationUnderATowlineController`). What follows applies under stock and 0.3.0 controllers.

- **Found by:** an independent test of earlier leads.
- **Symptom:** a committed record stayed unreadable, and the producer's next abort discarded it.
- **Cause:** transactions name topics. A coordinator with lagging metadata accepted the new topic's partition, and wrote the marker to its
  own replica of the deleted one.
- **Fix:** the client id of an addition or verification names its broker, also a stock one (`AddPartitionsManager-client-ID`, from 3.9 to
  4.4). If that broker leads in the coordinator's image, the marker goes to it. Otherwise the coordinator first waits until its image is
  [current](T-016-lagging-coordinator.md), and requires the broker to be in the ISR. A refusal is retriable.
- **Test:** `PartitionAdditionsTest`; `LaggingCoordinatorTest` with a stock leader.
- **Cost:** a round trip to the controller for an addition that races with an election.
- **Of the same kind:** the first fix checked only the ISR, and only for Towline leaders. That also missed an old leader whose ISR had shrunk
  beyond its image.
- **A stock leader without verification** (`transaction.partition.verification.enable=false`) asks nobody below `transaction.version` 2. So a coordinator
  sends such a marker only once its image is current (`BrokerClusterAccess.sendMarker`; `LaggingCoordinatorTest`). That costs a round trip to the controller, and
  those transactions do not end while the coordinator's metadata lags by over 1 s. Sparing clusters without a stock broker was wrong: the first one can register
  during the same lag. A coordinator that reaches the quorum through no broker [assumes an outage](T-016-lagging-coordinator.md), and sends the marker
  (expected to fail: `KnownMarkerBugsTest.commitsInTheRecreatedTopicUnderACoordinatorThatReachesNoOtherNode`).
- **Open:** a stock coordinator with lagging metadata, expected to fail in `KnownMarkerBugsTest`. It chooses the marker's destination, as in an all-stock
  cluster. The new topic's leader gets no request from it, and its verification response is the same with and without the lag.
