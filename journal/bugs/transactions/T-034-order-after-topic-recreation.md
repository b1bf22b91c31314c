# T-34: a batch overtakes its predecessor on a re-created topic

- **Found by** an independent test of the fix of [T-2](T-002-expired-producer-refused.md), which caused it. Stock does the same.
- **Cause.** A topic's first leader accepted any sequence, but an earlier batch can wait at the deleted topic's leader. That one then got
  OUT_OF_ORDER_SEQUENCE_NUMBER.
- **Fix.** A topic's creation counts as an election, so an unknown producer's batch above sequence 0 is refused once. Requests that look like kafkajs's
  are exempt: it loses records in a retry, and has one request in flight unless its sends overlap. If they do, it reuses the sequences of the refused
  predecessor for other records, whatever the new leader answers.
- **Cost.** One retry for each producer and partition of a re-created topic.
- **Test.** `UnknownProducerTest`.
