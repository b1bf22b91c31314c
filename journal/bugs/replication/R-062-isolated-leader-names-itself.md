# R-62: A cut-off leader's Metadata keeps its producers

- **Found by:** an independent test of leadership changes
- **Symptom:** With a leader cut off from the controllers only, 1 of 12 default Java producers had written after 45 s.
- **Cause:** The remainder of [R-19](R-019-producers-stay-on-deposed-leader.md). The leader refused Produce, but its Metadata still named
  itself, and a Java client refreshes its metadata on the connection that it already has.
- **Fix:** While a leader is isolated (no lease, and a failed confirmation), `SuccessorLookup` asks the brokers
  of the other replicas. Later responses carry their state if it has the same topic id and a higher leader epoch. No request waits for that
  query. In a quorum outage no election happens, so the responses are unchanged.
- **Test:** `SuccessorLookupTest`. On real processes all 12 producers, librdkafka, kafka-python and kafkajs resume, and a quorum outage with a paused
  follower is unchanged for all four.
- **Cost:** While a leader is isolated, about one Metadata request a second to each of those brokers.
- **Same kind:** A Produce request that preceded the failed confirmation waited for its timeout of 30 s. It now gets the NOT_LEADER_OR_FOLLOWER of a new one, but only once a successor is known
  ([R-1140](R-1140-redirect-without-successor.md)). A leader that reaches no node cannot know that, so its requests still wait.
- **Same kind, open:**
  - The leader still names itself if it reaches none of those brokers, or if ACLs deny the brokers `Describe` on the topic. It names no leader if its image lacks the
    successor's registration. DescribeTopicPartitions is unchanged.
  - A Java admin client can stay on such a leader too. In [one run](../../checks/promise-check-0.5.0.md#leads), its `listOffsets` timed out after 60 s, although it was bootstrapped to the healthy brokers.
    A Java consumer can stall beyond the fault ([T-1322](../transactions/T-1322-consumer-stalls-after-isolation.md)).
  - It [keeps its producers with `acks=0`](R-1200-acks-zero-retains-memory.md#producers-of-a-leader-that-reaches-no-node), whose records its successor lacks.
- **Expected to fail:** `SuccessorLookupTest.leaderThatReachesNoNodeDoesNotNameItself` and `IsolatedBrokerTest.deposedLeaderThatReachesNoNodeDisconnectsAProducerWithoutAcks`.
