# T-16: a coordinator with lagging metadata discards a commit

**Closed under current Towline controllers** by the [name reuse barrier](../../decisions/controller/name-reuse-barrier.md), which also removes the query (`GroupRequestsTest`).
What follows applies under stock and 0.3.0 controllers. `MetadataLag` is now `TopicNameCheck`, and `PeerMetadata` replaces the relayed query.

- **Found by:** an independent check of client histories.
- **Symptom:** while a topic was re-created, its coordinator returned the old offset, and later deleted an acknowledged new one.
- **Cause:** requests below version 10 name topics, and the coordinator resolved the name in its own image.
- **Fix:** `MetadataLag` compares the image with the quorum before every such fetch and commit. It waits 1 s for the image, and then refuses
  retriably. If no controller answers within 250 ms, `RelayedOffsetQuery` also asks through up to three other brokers.
- **Test:** `MetadataLagTest`; `LaggingCoordinatorTest`, in which the coordinator reaches no controller.
- **Cost:** a round trip to the controller before each such request. Requests share a broker's queries, and all coordinators together send at
  most 1,000 a second: with 50 coordinators, a busy one's commits wait up to 50 ms. At the start of a quorum outage, they wait for 1 s once.
  A coordinator that is cut off from the controllers alone refuses them until it is fenced.
- **Regression:** a test of clients found that, under stock 3.9 or 4.0 controllers, commits took 500 ms and an outage refused all of them.
  There an observer learns the high watermark only from its next Fetch response, so its image lacks the last NoOpRecord. A commit now accepts
  a lag of two records, since a re-creation takes three; so does a fetch during an outage. Under those controllers, a fetch still waits up
  to 500 ms, as does a commit after a larger batch. If the quorum fails within that time after such a batch, both are refused until it returns.
- **Of the same kind:** the first fix asked for a commit only after 1 s without metadata, and took an unreachable quorum for an absent one.
- **Open:** neither a controller nor a relaying broker answers within 1 s, while the offsets partition can still commit and the quorum re-creates
  the topic. No fix exists that keeps groups working in a quorum outage. Cut the coordinator's whole ISR off from the rest: its brokers get the same messages
  as in an outage, so they acknowledge the commit. Nor can they repair it later. A consumer of the old topic and one of the new topic send the same bytes, and
  nothing orders the commit against the deletion without synchronized clocks. Keeping the offset would make the first one's group skip records;
  deleting it makes the second one's group follow `auto.offset.reset`. Likewise, a known lag of three records may be a re-creation, and only the quorum can tell.
  [T-80](T-080-lag-in-quorum-outage.md) covers the case in which a reachable broker has the re-creation.
- **Tried:** refusing requests while the query is unanswered. In unit tests, that closes the case, but it refuses every commit and fetch of a quorum outage
  (`MetadataLagTest.asksTheQuorumAgainOnceItHasSentMetadata` fails), so it was left out.
- **Clocks give no fix either,** by argument; no code was written. A returning coordinator could keep the offsets whose commit timestamp follows the new topic's creation. The image and its snapshots have no creation times, a wrong clock would make a group skip records,
    and a fetch during the cut would still return the old offset.
- **Expected to fail:** `KnownMetadataLagBugsTest.refusesACommitWhileALiveQuorumIsUnreachableThroughEveryBroker` and
  `.servesDuringAnOutageThatBeganWithALagOfThreeRecords`.
