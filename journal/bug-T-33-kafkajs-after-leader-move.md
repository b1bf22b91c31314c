# T-33: kafkajs loses records when a leader moves (fixed; open for a broken connection)

- **Found by** an independent test of clients. After a broker's pause of 2 s, 13 to 24 acknowledged records were missing. Stock moves no leader for
  such a pause, and lost none.
- **Cause.** After any retriable error, kafkajs reuses the sequences of the whole request, assigns keyless records anew, and skips the brokers that
  have answered.
- **Fix.** kafkajs gets no error: `ProduceForwarder` sends the refused batches to their leaders, in one hop and in the connection's order. A batch without
  a sequence that was already appended is acknowledged if the successor commits it, and forwarded only once it is truncated. After an outage of over 10 s nothing is
  forwarded, because the client may have retried elsewhere. A transactional batch also waits for its coordinator's move.
- **An independent check broke the first version five times.** Forwarding one request at a time stopped a producer of 1,500 sends a second, so batches are pipelined once their leader
  has accepted one, and a lasting backlog gets the refusal. One shared connection let a stalled topic delay all others. Idempotent Sarama, which moves only after an error, stayed on
  the former leader; its header now tells it apart, and forwarding ends after 10 minutes. The leader skipped its ACLs for the forwarder's client id; it no longer does. A leader that a
  reassignment had removed could not tell whether its last batches were stored; it now asks its successor.
  The same check showed committed transactions without some of their records: a refused AddPartitionsToTxn starts the same retry, so `AdditionForwarder` repeats it at the coordinator.
- **A second check broke it five more times.** A client with over 256 moved partitions lost its pipelining and stopped; the limit is now 16,384. The connections used up the leader's
  `max.connections.per.ip`, so transactions hung; they now take an eighth of it, and a client stays on the shared connection, since a change would reorder its batches. One request for each
  partition overloaded a stock leader, which serves them serially; a request's batches for one leader now travel together. Stock and 0.2.0 charge all forwarded clients to one quota, so a
  throttle ends the forwarding, at the price of the client's own retry. Sarama 1.45 and kafka-python with `api_version` have kafkajs's headers; their default client ids now exclude them.
  With other ids, they still stall with a former leader for up to 10 minutes: nothing else in their requests differs.
- **Rejected.** A checksum of each cached batch detects reused sequences, but not the records that are never sent again. After a non-retriable error,
  kafkajs keeps its metadata and reuses the sequences, so it stays stuck. Holding a request until the leadership returns does not help the clients
  that have learned the interim leader.
- **Cost.** Until its metadata refresh (5 minutes), such a client's batches take a second hop, on a connection of its own. It leaves a cut-off leader after 10 s, not 3 s.
  At that refresh, a concurrent idempotent `send` can overtake a forwarded one and fail: 45 of 50,000 with a refresh every 3 s and six pauses, and none was lost.
  Behind a 0.2.0 leader that is deposed too, a batch without a sequence can be stored twice, as by the client's own retry.
- **Open.** If a broker dies during a `send`, its records never reach a live broker, and the retry sends no request for those whose new leader has answered.
  No broker can detect that. With a killed and restarted broker, stock 4.4.0 lost 1 to 4 records in each of six modes (idempotent, `acks=all` and `acks=1`; keyed
  or not), and Towline 1 to 5. With `acks=1`, a pause still lost up to 2 records, as it can for any client.
  EndTxn is not forwarded, so `commit()` fails after a coordinator's move. Only the client's connection tells the coordinator that an EndTxn is
  [delayed](delayed-requests.md), and a forwarded one could end the next transaction.
- **Tests.** `ProduceForwardingTest` (which expects that EndTxn to fail), `ForwardingChannelsTest`, `ForwardingRoutesTest`, `DeposedAppendTest`, `OutageMonitorTest`, `TransactionalAppendTest`. The open part: `KnownBugsTest`, case `kafkajs-killed-broker`.
