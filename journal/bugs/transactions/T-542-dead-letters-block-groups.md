# T-542: dead letters block other groups

- **Found by:** an independent test of [T-365](T-365-dead-letters-exhaust-heap.md)'s fix, which caused it.
- **Symptom:** with `max.message.bytes` of 100 MiB on a dead-letter topic, 72 to 79% of new groups' commits were refused. A paused leader of one dead-letter topic stopped the groups that used another.
- **Cause:** a batch with copies reserved its topic's limit whatever its size, and all batches waited in one queue.
- **Fix:** a batch reserves by the sizes of the previous one's letters and stays within that. If its first letter does not fit, it starts again with that size. Each receiving broker has its own queue, with an equal part of the limit.
- **Cost:** a letter that exceeds the estimate is read twice. Each receiving broker can exceed its part by one batch.
- **Test:** `ShareLeaderStateTest.delaysOnlyTheDeadLettersOfAStalledBrokerAndReservesTheirSize`, and `ManyDeadLettersTest`.
