# T-58: a kafkajs producer was not recognized after its broker's restart

- **Found by:** a check of [T-56](T-056-first-batch-without-fingerprint.md) with real clients.
- **Symptom:** a response was lost and the broker restarted. The retry and each later `send` got OUT_OF_ORDER_SEQUENCE_NUMBER.
- **Cause:** after a failed reconnection, kafkajs repeats ApiVersions with its next correlation id. The broker required id 0, so none of its rules for kafkajs applied to that connection.
- **Fix:** for Produce, the version of the handshake suffices. The batch header already excludes the Java clients that send the same version.
- **Test:** `LateRetryTest.confirmsTheRetryOfKafkajsAfterARepeatedHandshake`.
- **Cost:** [the refusal of a deleted batch's retry](../../../docs/design/replication.md#kafkajs) applies on that connection too.
- **Of the same kind:** the coordinators' rules for [delayed requests](../../decisions/coordinators/delayed-requests.md) required id 0 too, and an independent test lost a seek. For OffsetCommit,
  the two versions now suffice (`DelayedRequestTest.clientsThatCommitOnceRewindAfterAMoveAndAfterAnotherClientsCommit`).
- **Open:** after such a handshake, a transaction fails if its coordinator leaves and returns. Those requests equal the ones of Java 2.0 to 2.3, and a hold would let that client's delayed EndTxn
  decide another transaction. Expected to fail: `DelayedRequestTest.admitsATransactionRequestOfKafkajsAfterARepeatedHandshake`.
