# T-58: a kafkajs producer was not recognized after its broker's restart

- **Found by:** a check of [T-56](bug-T-56-first-batch-without-fingerprint.md) with real clients.
- **Symptom:** a response was lost and the broker restarted. The retry and each later `send` got OUT_OF_ORDER_SEQUENCE_NUMBER.
- **Cause:** after a failed reconnection, kafkajs repeats ApiVersions with its next correlation id. The broker required id 0, so none of its rules for kafkajs applied to that connection.
- **Fix:** for Produce, the version of the handshake suffices. The batch header already excludes the Java clients that send the same version.
- **Test:** `LateRetryTest.confirmsTheRetryOfKafkajsAfterARepeatedHandshake`.
- **Cost:** none.
- **Of the same kind:** the coordinators' rules for [delayed requests](delayed-requests.md) still require id 0, because those requests have no batch header. No case has tested them after such a handshake.
