# T-70: Sarama's offset rewind was silently dropped

- **Found by:** an independent test of clients.
- **Symptom:** after `ResetOffset` and `Commit()`, the offset stayed at 100 instead of 10, so the next consumer skipped 90 records. It took only
  another client's commit without a member id, or an earlier pause of the coordinator. kafka-go's `Client.OffsetCommit` got an EOF.
- **Cause:** the [guard against delayed commits](../../decisions/coordinators/delayed-requests.md) closed the connection. It assumed that all clients but two repeat a commit, and,
  except for librdkafka, that all commits without a member id come from one client.
- **Fix:** `RequestOrigins.isCommitRetried` no longer expects a repetition from Sarama. Its commits
  and those without ApiVersions are held for 1 s, unless the same member has committed on a newer connection.
- **Test:** `DelayedRequestTest.clientsThatCommitOnceRewindAfterAMoveAndAfterAnotherClientsCommit` and
  `CommitOrderTest.holdsARewindIfTheNewerConnectionMayBeAnotherClients`. `refusesALoweringCommitOnAnyConnectionOfAPool` required the refusal of a client that has
  no member id and does not retry, which is this bug. Its client now retries.
- **Cost:** such a rewind takes 1 s. A delayed commit of those clients now takes effect if its FIN is over 1 s later still, which is
  [the known limit](../../decisions/coordinators/delayed-requests.md#what-cannot-be-decided). That includes kafka-python with a custom client id.
- **Regression:** the first version also held the commits of kafka-go and of unknown software. An independent test then lowered a confirmed offset with a delayed commit of either:
  kafka-go keeps a cancelled request's connection open, and the pipelined commits of librdkafka with a custom name hid its FIN. Both are refused again.
- **Open:** so their rewind on an older connection gets an EOF, which the application sees and can repeat. No fix is possible for kafka-go, whose rewind and cancelled commit are the
  same bytes on an open connection. `DelayedRequestTest.refusesALoweringCommitOfAnUnknownClientOnAnOlderOpenConnection` shows both.
- **Of the same kind:** [T-71](T-071-sarama-init.md). A member that rewinds on an older connection of a pool is still refused.

## Open regression: the hold admits a delayed commit

- **Found by:** an independent test of Sarama 1.22. It also shows with `Broker.CommitOffset` and the admin client of the source after 1.62.0.
- **Symptom:** a commit timed out, a later one was confirmed by another coordinator, and the first coordinator returned. The delayed commit then lowered the offset from 2500 to 2000. 0.2.0 refuses it.
- **Cause:** those calls keep their connection after a timeout, so the hold took it for a waiting client's.
- **Why not refuse every such commit:** on 0.2.0, the admin client and an `OffsetManager` with auto-commit (the default) repeated the refused rewind, and one with `Consumer.Return.Errors` reported an EOF.
  With neither, a single `Commit()` lost it without a sign.
- **Attempt (fa471106, undone):** after a coordinator's move, Sarama's commit without a member id was refused if it lowered an offset that was stored after the latest response
  to an OffsetFetch or OffsetCommit on its connection. That refused the delayed commits of both real versions.
- **Why it was undone:** in an independent test of groups, one ordinary restart of the coordinator made an `OffsetManager` lose its rewind silently (3 of 3). It had fetched and committed on the connection
  to the former coordinator, and sent the rewind on the older connection of its consumer. That takes only plain use, whereas the delayed commit needs a network delay and two moves.
- **No fix exists in the broker.** Take a connection C to broker 1, a move of the coordinator to broker 2, a confirmed commit of 2500 there, and a move back. A commit of 2000 then arrives on C, which stays open.
  In one execution an `OffsetManager` has just sent it as a rewind, and ignores an error or an EOF. In the other, `Broker.CommitOffset` sent it before the first move and timed out.
  From version 2 an OffsetCommit has no timestamp or sequence number, Sarama counts correlation ids for each broker separately, and the protocol has no request that a client must answer.
  So all brokers can receive the same bytes at the same times, while the first execution needs 2000 and the second 2500.
  This also rules out refusing only on a connection that was open during an earlier leadership of the same broker, since C is such a connection.
  `DelayedRequestTest.clientsThatCommitOnceRewindAfterAMoveAndAfterAnotherClientsCommit` requires that rewind.
  Applying the commit makes a consumer repeat records, whereas dropping a rewind makes it skip them, so the commit is applied.
- **Expected to fail:** `KnownCoordinatorBugsTest.discardsAHeldCommitWhoseFinIsLate`, `discardsASupersededCommitOnAConnectionThatStaysOpen` and `appliesARewindOfKafkaGoAfterAnotherClientsCommit`.
