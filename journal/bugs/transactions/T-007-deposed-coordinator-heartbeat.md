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

## The cut-off broker named itself

- **Found by:** a rerun of the original case that judged every sample. 2 to 6 of 12 Java groups had two owners from 50 s after the cut.
- **Cause:** the clients' logs show refused members rediscovering the cut-off broker for over 70 s. A Java consumer keeps its assignment until a
  coordinator revokes it, and sends each lookup on a connection without a pending request. Once its fetches had left the cut-off broker, that
  was the only such connection. On stock 4.4.0, 21 of 58 lookups named the old coordinator too, but every member had moved within 40 s.
- **Fix:** FindCoordinator closes the connection if it would name this broker, which has no lease and failed its last confirmation of that
  partition. That is the condition on which [Produce is refused](../replication/R-019-producers-stay-on-deposed-leader.md). An error would leave the
  connection idle. It covers transaction coordinators too.
- **Test:** `IsolatedCoordinatorTest`. In runs of 80 s, Java 4.4.0 (both protocols) and 3.9.1, librdkafka (both) and kafka-python had no overlap.
- **Cost:** during a quorum outage, a coordinator with a silent in-sync follower closes such connections too. It can serve nothing then.
- **Of the same kind:** a JoinGroup that waited on the cut-off broker got no answer until the other members expired there. By then the successor had
  expired its sender, as a run with kafkajs showed. While an operation waits for others, the coordinator now confirms its leadership every 3 s, and
  otherwise fails it with NOT_COORDINATOR (`ClassicGroupTest.refusesAWaitingJoinOnceDeposed`).

## The cut-off broker named another former coordinator

- **Found by:** a review of the fix above. A test with a broker that receives no metadata then reproduced it.
- **Cause:** the broker answered from its old image for as long as the cut lasted, and a Java consumer keeps asking the broker that answers. An outdated
  COORDINATOR_NOT_AVAILABLE had the same effect.
- **Fix:** from 9 s after the end of its lease, a broker first describes a key of that partition at the coordinator that it would name. It closes the connection
  at a refusal, after 2 s of silence, or if it knows no coordinator. In a quorum outage the coordinator answers, so groups keep working. Closing every lookup while
  the broker confirms none of its own partitions was rejected: it misses a broker that leads none.
- **Test:** `OutdatedLookupTest`.
- **Cost:** in a quorum outage, a round trip for each lookup, and a disconnect instead of an answer if the coordinator cannot serve.
- **Not covered:** a lookup of several keys. A group member or producer of the tested clients looks up one.

## A denied probe confirmed a former coordinator

- **Found by:** a review of the fix above.
- **Cause:** a broker authorizes a key before it checks whether it coordinates it, and the probe took the denial for a confirmation.
- **Fix:** after a denial, the probe sends OffsetForLeaderEpoch for the partition, which needs only CLUSTER_ACTION. A Towline leader confirms its leadership for that answer.
- **Test:** `CoordinatorProbeTest`, and `OutdatedLookupTest` with ACLs that deny the key.
- **Cost:** a second round trip under such ACLs.
- **Of the same kind:** the probe of a stock successor before a listing ([T-22](T-022-inexact-listings.md)), which is the same code.
