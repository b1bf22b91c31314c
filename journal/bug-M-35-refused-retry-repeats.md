# M-35: kafkajs and kafka-python fail every send after one refused retry (open)

- **Found by:** an independent test of storage fixes.
- **Symptom:** a response was lost, a stock leader deleted the batch, and the partition moved to a Towline broker. Later sends got UNKNOWN_SERVER_ERROR, also for new records.
- **Cause:** since the fix of M-33, `ExpiredProducers.requireNewBatch` refuses by sequence, and these clients reuse a failed batch's sequence.
- **Why it stays open:** M-33 stored a duplicate without an error, so its fix stays. No other fix has been tried.
