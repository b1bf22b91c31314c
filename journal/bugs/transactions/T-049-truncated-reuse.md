# T-49: a truncation made a replica forget a stored batch of kafkajs

- **Found by:** a check of the lead that kafkajs gets thousands of sequence errors after request timeouts.
- **Symptom:** a leader paused for 12 s. Once it led again, a producer with concurrent sends got OUT_OF_ORDER_SEQUENCE_NUMBER for that partition until it was stopped, 566 times.
  In the simulator, a retry is also stored twice.
- **Cause:** the resumed leader appended the timed-out requests, which [reused](T-037-kafkajs-reused-sequence.md) the sequence of a committed batch. That emptied the producer's cache. The
  truncation then set the next sequence to the reused one, as if the committed batch did not exist.
- **Fix:** `ProducerEntry` keeps the batches before a reused sequence, and a truncation restores them. It looks for retries only in the latest consecutive ones.
- **Test:** `RestartedSequenceTest.keepsTheSequenceOfKafkajsAfterTheTruncationOfItsReuse`.
- **Cost:** up to 96 more bytes for each producer in `__consumer_offsets`, whose batches all start at sequence 0.
- **Of the same kind:** a gap in the sequences still empties the cache. There the truncated batch's own sequence is right, since compaction can have removed its predecessors.
