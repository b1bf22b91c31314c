# T-2: the refusal of an expired producer made kafkajs lose records

- **Found by** independent tests of clients and of replication. An idempotent kafkajs producer that had been idle for
  `producer.id.expiration.ms` lost 2 of 40 acknowledged records, without any fault.
- **Cause.** An unknown producer's batch above sequence 0 was always refused once, in case an earlier one was in flight
  ([producer-state.md](../../decisions/replication/producer-state.md)). On any error, kafkajs rolls back the sequences of the whole request and assigns its keyless
  records to other partitions.
- **Fix.** The refusal needs a reason to expect an earlier batch. An expired producer keeps its epoch and next sequence, and a batch that has
  both is accepted. Any other is refused only within 10 minutes plus its request's timeout of an election, or of a refusal of that producer's
  batch for that partition index by this broker. A client cannot have sent a batch to a former leader later than that, at twice the default
  `metadata.max.age.ms`. A topic's first leader has no predecessor.
- **Test.** `UnknownProducerTest`. Three tests of `ProduceTest` now hold an election before they expect the refusal.
- **Cost.** 48 bytes for each expired producer, for at most 50,000 in a partition. They are evicted before any live producer. They are
  row -6 of the producer state, which earlier releases ignore.
- **Of its kind.** The refusal for a disk's backlog is [T-3](T-003-partial-refusal.md). kafkajs can lose keyless records after any retriable
  error, also on stock, so after any election.
