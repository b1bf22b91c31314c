# R-61: a leader with outdated metadata acknowledges records into a deleted topic

**Closed under current Towline controllers** by the [name reuse barrier](../../decisions/controller/name-reuse-barrier.md) (`NameReuseBarrierTest`). What follows applies under stock and 0.3.0
controllers. There, a lagging leader now asks a peer before each acknowledgement, and coordinators treat a refused query as a timeout too.

- **Found by:** an independent check of client histories.
- **Symptom:** a topic was deleted and created again. A later `send` with `acks=all` succeeded at the former leader, and the new topic stayed empty.
  That leader was paused for 2 s, or was split from the controller together with its followers.
- **Cause:** without a lease, a leader needs only its ISR, which can be as outdated as the leader, or empty of followers.
- **Fix:** from a lease's expiry until the quorum has answered under a new one, `DeletedTopicCheck` holds acknowledgements for `MetadataLag`. A batch whose topic id is then gone gets
  NOT_LEADER_OR_FOLLOWER. If the quorum is silent or refuses the query, or the image still lags after 500 ms, the comparison of [T-80](../transactions/T-080-lag-in-quorum-outage.md) asks other brokers, and a topic that one has under a new id gets the same error. The response waits and not the append, so batches keep their order.
- **Test:** `LeaseGapTest`. On real processes, the paused leader's record reaches the new topic, as does that of a leader which is cut off from the controller alone.
- **Cost:** no round trip under a continuous lease. One after a start or a gap, and two a second without a lease. A quorum outage, or a controller failover that outlasts the lease,
  delays acknowledgements once by up to 1 s, and a transaction by 1 s more than before. So does each gap of a leader that lags or lacks Describe on the cluster. While a lagging leader gets the quorum's answers but no lease, each acknowledgement waits 1 s.
- **Repaired after an independent check of the first fix:**
  - A leader whose metadata Fetch lagged kept its leaderships and acknowledged nothing after a controller pause of 1 s. The wait is now bounded, and the refusal applies to single topics.
  - `MetadataLag`'s result "the quorum is silent" had no age, so a leader that was paused during an outage skipped the check. It now expires after 1.5 s, also for coordinators.
  - A refused DescribeQuorum released the acknowledgement at once, without the comparison. A leader now treats it as a timeout. Coordinators still make none: the same rule would delay most commits by 1 s under a stock controller, and was not built.
- **Open:**
  - The whole ISR reaches neither a controller nor a broker that has the re-creation. Its brokers get the same messages as in a quorum outage, in which writes must continue
    ([R-32](R-032-quorum-outage-refuses-produce.md)), so no rule on those brokers can separate the two. If only some peers have it, the leader finds them by asking three at random each second.
  - The metadata lags while the lease holds: for the usual milliseconds, after a pause that is shorter than the lease (6 s under a stock controller), or while only the metadata Fetch is delayed.
    A broker can exclude that only with a round trip to the quorum for each Produce.
  - The image lags for over 1 s after a gap, and no broker that was asked has reported the new topic by then. Waiting longer was the first fix's hang.
    An independent check also lost a record in a re-creation after that wait.
  - The quorum returns and the topic is re-created within 1.5 s of an unanswered or refused query. Only a query for each Produce would exclude that, and it would delay every write of an outage by its timeout.
  - Such a leader also answers Fetch and ListOffsets from the deleted topic.
- **Tried:** acknowledging only after an answer of the quorum. That closes the split in `KnownRecreationBugsTest`, but stops every write of an outage
  (`LeaseGapTest.acknowledgesDuringAQuorumOutage` fails), so it was left out.
- **Expected to fail:** `KnownRecreationBugsTest`.
