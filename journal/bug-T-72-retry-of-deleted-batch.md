# T-72: two retries of a deleted batch that are not confirmed (open)

An independent test of the fix of [T-56](bug-T-56-first-batch-without-fingerprint.md) found both. That fix caused neither, and no fix has been tried.

| Trigger | Symptom | Cause | Expected to fail |
|---|---|---|---|
| DeleteRecords empties a stock broker's log, and the broker is swapped | Every client's retry is stored again, as after a restart of stock | Not verified: stock probably leaves no producer snapshot | `KnownConversionBugsTest.storesARetryOnceAfterASwapOfAnEmptiedLog` |
| Old Sarama with a custom client id retries a deleted or compacted batch | UNKNOWN_SERVER_ERROR, and the application's resend is stored twice | By reading, it gets [the rule for kafkajs](../docs/replication.md#kafkajs), which reuses sequences | `KnownCompatibilityBugsTest.confirmsTheRetryOfADeletedBatchOfAClientThatMayBeKafkajs` |
