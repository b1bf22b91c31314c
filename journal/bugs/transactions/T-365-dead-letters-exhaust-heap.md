# T-365: dead letters of many partitions end the broker

- **Found by:** a search for other memory that is counted late or never, after [T-360](T-360-unbounded-share-read-ahead.md).
- **Symptom:** a consumer rejected one record of 500 KB in each of 1,000 partitions, with `errors.deadletterqueue.copy.record.enable`. The broker of 256 MiB exited.
- **Cause:** each share partition built its batch at once, and the batches waited for the dead-letter topic's leader without being counted.
- **Fix:** a batch is built only after it is admitted, in order, within an eighth of `group_state`, toward which it counts. With copies it reserved the topic's `max.message.bytes`, until [T-542](T-542-dead-letters-block-groups.md).
- **Cost:** with copies, a broker wrote 16 batches at a time for each GiB of heap. A slow dead-letter topic then delayed the letters of the others.
- **Test:** `ManyDeadLettersTest`.
