# T-70: Sarama's offset rewind was silently dropped

- **Found by:** an independent test of clients.
- **Symptom:** after `ResetOffset` and `Commit()`, the offset stayed at 100 instead of 10, so the next consumer skipped 90 records. It took only
  another client's commit without a member id, or an earlier pause of the coordinator. kafka-go's `Client.OffsetCommit` got an EOF.
- **Cause:** the [guard against delayed commits](delayed-requests.md) closed the connection. It assumed that all clients but two repeat a commit, and,
  except for librdkafka, that all commits without a member id come from one client.
- **Fix:** `RequestOrigins.isCommitRetried` lists the clients that do repeat: Java, librdkafka's members, kafka-python and franz-go. Sarama's, an unknown
  name's and those without ApiVersions are held for 1 s, unless the same member has committed on a newer connection.
- **Test:** `DelayedRequestTest.clientsThatCommitOnceRewindAfterAMoveAndAfterAnotherClientsCommit` and
  `CommitOrderTest.holdsARewindIfTheNewerConnectionMayBeAnotherClients`. `refusesALoweringCommitOnAnyConnectionOfAPool` required the refusal of a client that has
  no member id and does not retry, which is this bug. Its client now retries.
- **Cost:** such a rewind takes 1 s. A delayed commit of those clients now takes effect if its FIN is over 1 s later still, which is
  [the known limit](delayed-requests.md#what-cannot-be-decided). That includes kafka-python with a custom client id.
- **Of the same kind:** [T-71](bug-T-71-sarama-init.md). A client whose ApiVersions has no software name is still refused, unless its versions are kafkajs's or
  kafka-go's, since a hold would reopen [T-10](bug-T-10-delayed-request-after-restart.md) for Java clients before 2.4. So is a member that rewinds on an older connection of a pool.
