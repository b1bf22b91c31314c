# R-658: a cordoned broker prevents a topic's third replica

- **Found by:** an independent test of the balancer.
- **Symptom:** One of three brokers was cordoned, a topic got the default factor of 2, and a fourth broker joined. After 135 s, 3 of 8 partitions still had two replicas, with INVALID_REPLICA_ASSIGNMENT every minute.
- **Cause:** `ReplicaExpander` takes cordoned and drained brokers as candidates, in a fixed order.
- **Fix:** It excludes both.
- **Cost:** None.
- **Test:** `CordonTest.addsNoReplicaOnACordonedOrDrainedBroker`
