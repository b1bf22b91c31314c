# T-70: Sarama's offset rewind was silently dropped

- **Found by:** an independent test of clients.
- **Symptom:** after `ResetOffset` and `Commit()`, the offset stayed at 100 instead of 10, so the next consumer skipped 90 records. It took only
  another client's commit without a member id, or an earlier pause of the coordinator. kafka-go's `Client.OffsetCommit` got an EOF.
- **Cause:** the [guard against delayed commits](delayed-requests.md) closed the connection. It assumed that all clients but two repeat a commit, and,
  except for librdkafka, that all commits without a member id come from one client.
- **Fix:** `RequestOrigins.isCommitRetried` no longer expects a repetition from Sarama. Its commits
  and those without ApiVersions are held for 1 s, unless the same member has committed on a newer connection.
- **Test:** `DelayedRequestTest.clientsThatCommitOnceRewindAfterAMoveAndAfterAnotherClientsCommit` and
  `CommitOrderTest.holdsARewindIfTheNewerConnectionMayBeAnotherClients`. `refusesALoweringCommitOnAnyConnectionOfAPool` required the refusal of a client that has
  no member id and does not retry, which is this bug. Its client now retries.
- **Cost:** such a rewind takes 1 s. A delayed commit of those clients now takes effect if its FIN is over 1 s later still, which is
  [the known limit](delayed-requests.md#what-cannot-be-decided). That includes kafka-python with a custom client id.
- **Regression:** the first version also held the commits of kafka-go and of unknown software. An independent test then lowered a confirmed offset with a delayed commit of either:
  kafka-go keeps a cancelled request's connection open, and the pipelined commits of librdkafka with a custom name hid its FIN. Both are refused again.
- **Open:** so their rewind on an older connection gets an EOF, which the application sees and can repeat. No fix is possible for kafka-go, whose rewind and cancelled commit are the
  same bytes on an open connection. `DelayedRequestTest.refusesALoweringCommitOfAnUnknownClientOnAnOlderOpenConnection` shows both.
- **Also open:** Sarama's `Broker.CommitOffset` keeps its connection after a timeout too. In an independent test of 1.22, the hold admitted such a commit after the coordinator's return,
  which lowered an offset from 2500 to 2000. 0.2.0 refuses it, and with it the equal rewind of `OffsetManager`. Expected to fail: `KnownCoordinatorBugsTest.discardsAHeldCommitWhoseFinIsLate`.
- **Of the same kind:** [T-71](bug-T-71-sarama-init.md). A member that rewinds on an older connection of a pool is still refused.
