# T-11: the guard against delayed commits fails live clients

- **Found by:** an independent test of clients.
- **Symptom:** kafkajs lost a backward seek after its coordinator returned, and librdkafka's admin client could not rewind after another
  client's commit.
- **Cause:** the guard closed their connections, and neither repeats the commit.
- **Fix:** where the order is unknown, their commit waits for 1 s and is applied if its connection is still open. Readmission after two
  heartbeats was rejected: heartbeats that follow a timer can be delayed together with the commit.
- **Test:** `DelayedRequestTest.kafkajsRewindsAfterItsCoordinatorHasReturned` and `librdkafkaAdminRewindsAfterAnotherClientsCommit`,
  `CommitOrderTest`.
- **Cost:** that wait, once per connection and cause. For these clients the guard relies on the FIN of an abandoned connection.
- **Of the same kind:** commits without a member id were ordered across partitions. The order is now kept for each offset.
