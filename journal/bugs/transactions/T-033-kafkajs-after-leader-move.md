# T-33: kafkajs loses records when a leader moves (fixed for a pause; open for moves that stock also makes)

- **Found by** an independent test of clients. After a broker's pause of 2 s, 13 to 24 acknowledged records were missing. Stock moves no leader for
  such a pause, and lost none. Transactional producers got `NOT_COORDINATOR` from `commit()`, and refused every further transaction.
- **Cause.** The suspicion moved the leaders. After any retriable error, kafkajs reuses the sequences of the whole request, assigns keyless records
  anew, and skips the brokers that have answered.
- **Fix.** A broker with such a client is [exempt from suspicion](../../../docs/operations/slow-brokers.md#exempt-brokers) for 10 minutes (`ExemptionRecorder`), and says so with a
  reserved directory id in its heartbeats. A new controller cannot ask a silent broker. So an odd heartbeat delay in each response tells all brokers that one
  of them is exempt, and they repeat that to the next controller. A cut-off exempt leader refuses writes only 9 s after its lease.
- **Cost.** All clients of an exempt broker wait about 10 s for a silent leader instead of 0.7 s, and a slow one keeps its leaderships. One kafkajs producer usually
  exempts every broker. Any client that can connect can cause that.
- **Failed attempt: forwarding.** The former leader sent kafkajs's refused batches, and its AddPartitionsToTxn, to the new leader, so that the client saw no error. Two independent
  checks found 11 regressions, including duplicates, stalled producers and skipped ACLs, and EndTxn still failed. It was abandoned.
- **Rejected.** A checksum of each cached batch detects reused sequences, but not the records that are never sent again. After a non-retriable error,
  kafkajs keeps its metadata and reuses the sequences, so it stays stuck. Holding a request until the leadership returns does not help the clients
  that have learned the interim leader.
- **Open.** Every other move still starts the client's retry: a fence, a restart, an election or a reassignment. If a broker dies during a `send`, its records never reach a live
  broker, and the retry sends no request for those whose new leader has answered. No broker can detect that. With a killed and restarted broker, stock 4.4.0 lost 1 to 4 records in each of
  six modes (idempotent, `acks=all` and `acks=1`; keyed or not), and Towline 1 to 5.
  A suspicion still moves a broker that falls silent before its first heartbeat with the exemption (120 ms), or under a 0.2.0 controller. A client that starts during a suspicion
  sees the leaderships return.
- **Open: `commit()`.** kafkajs sends EndTxn once, and stays in its committing state after any error or disconnect. If the coordinator dies meanwhile, no
  broker has the request. With 24 producers and one killed broker, 7 commits failed on Towline and 4 on stock 4.4.0.
- **Tests.** `SuspicionExemptionTest`, `FailureDetectorTest`, `LeadershipLeaseTest`. The open part: `KnownBugsTest`, cases `kafkajs-killed-broker` and `kafkajs-failed-commit`.
