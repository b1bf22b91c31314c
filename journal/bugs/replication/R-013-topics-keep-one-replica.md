# R-13: Topics from before the third broker keep one replica

- **Found by:** an independent test of suspected defects, and one of replication
- **Symptom:** Such a topic was never expanded if its creator restarted, lacked DescribeConfigs or used CreateTopics, and one lost disk
  emptied it. An expansion could also undo a reassignment.
- **Cause:** Only the memory of the creating broker listed the topics, from the CreateTopics response.
- **Fix:** The controller lists them [in the metadata](R-033-expandable-topics-key.md), unlists one at an operator's reduction or
  cancellation, and refuses to expand any other. The leader of partition 0 expands a listed topic.
- **Test:** `ReplicaExpansionTest.expandsATopicWithALimitedDefaultFactorUntilAnOperatorRemovesAReplica`
- **Cost:** One more record for each such topic while the cluster has fewer than three brokers.
- **Same kind:** Topics that 0.2.0 or a stock controller created need a reassignment: their metadata equals that of a topic whose
  creator chose that factor.
