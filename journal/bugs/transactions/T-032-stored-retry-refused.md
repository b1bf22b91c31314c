# T-32: the retry of a stored batch got a final validation error

- **Found by** an independent test of client histories. With `message.timestamp.before.max.ms=5000`, a retry after 6 s got INVALID_TIMESTAMP,
  although the log had the record. Stock does the same.
- **Cause.** Validation preceded the search for a duplicate.
- **Fix.** A batch that fails validation with a final error is acknowledged if it is a retry. It is never appended.
- **Test.** `ProducerStateTest.confirmsAStoredRetryThatIsNoLongerValid`.
- **Cost.** None.
- **Of its kind.** A lowered `max.message.bytes` and a change to compaction had the same effect, and are covered.
