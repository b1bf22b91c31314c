# T-18: a delayed EndTxn that opens its connection commits the next transaction

- **Found by:** an independent test of suspected bugs.
- **Symptom:** `read_committed` returned a record of an aborted kafka-python transaction.
- **Cause:** without a handshake, the time at which a connection is accepted is no bound on when its first request was sent.
- **Fix:** a transaction request below version 3 on a connection without ApiVersions is refused once, or held if it may be from kafkajs.
- **Test:** `DelayedRequestTest.delayedCommitIsRefusedAsTheFirstRequestOfItsConnection`.
- **Cost:** one retry or wait for each such connection.
- **Of the same kind:** such a connection's first OffsetCommit is held if it lowers an offset or may undo a rewind
  (`CommitOrderTest`). A client that sends later transaction versions without ApiVersions is not covered; none of the tested ones does.
