# R-18: CreateTopics gets a final error while every broker is fenced

- **Found by:** an independent test with random faults
- **Symptom:** The answer was INVALID_REPLICATION_FACTOR, as on stock. That error is not retriable, although the condition is temporary.
- **Cause:** `ReplicaPlacer` had the same error for no unfenced broker as for too few registered ones.
- **Fix:** If enough brokers are registered, CreateTopics and CreatePartitions get NOT_ENOUGH_REPLICAS, with the reason.
- **Regression:** The first fix answered REQUEST_TIMED_OUT. An independent check found that librdkafka reports it as a success if
  `operation_timeout` is 0.
- **Test:** `FencedCreationTest`
- **Cost:** The error differs from stock's. The Java clients, librdkafka, kafka-python and kafkajs pass it to the application without a retry.
- **Same kind:** The fix covers brokers that are shutting down. A manual assignment to fenced brokers alone still gets stock's
  INVALID_REPLICA_ASSIGNMENT, since its sender can choose others.
