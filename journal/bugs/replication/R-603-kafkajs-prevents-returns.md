# R-603: One kafkajs producer unbalances every topic

- **Found by:** an independent test of the [handover rule](../../decisions/controller/leader-handover.md), which caused it. No release has it.
- **Symptom:** After a rolling restart beside one kafkajs producer, the 30 leaderships of an unrelated topic stayed at 22, 4 and 4.
- **Cause:** The exemption named only the broker, so it prevented the returns of all topics.
- **Fix:** A heartbeat also names the topics that such clients have used in the last 10 minutes, by a hash of the name. A transaction request counts for both coordinator topics.
  Returns, periodic elections and full disks move all other topics. A heartbeat without a topic stands for all, which covers 0.4.0 and a broker with over 32 such topics.
- **Cost:** Up to 512 bytes in an exempt broker's heartbeat. The topics of those clients still stay unbalanced, which is the rule. Suspicions and the balancer's plans spare the whole broker, as in 0.4.0.
- **Test:** `PlannedOperationsTest.leadershipsReturnFromBrokersThatAreExemptForAnotherTopic`, `LeadershipLeaseTest.exemptsEachTopicForTenMinutes`
- **Expected to fail,** for those clients' own topics: `PlannedOperationsTest.leadershipsOfATopicWithAKafkajsProducerReturnAfterARestart`.
