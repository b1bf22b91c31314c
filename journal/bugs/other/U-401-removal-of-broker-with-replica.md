# U-401: `broker remove` succeeded for a broker with a replica

- **Found by:** an independent test that adapted strimzi-kafka-operator#13063.
- **Symptom:** A topic that was created between the command's check and its UnregisterBroker kept a replica on the removed broker.
- **Cause:** Only the command checked for replicas. A new topic uses a drained broker if its factor needs it.
- **Fix:** The controller refuses to unregister a drained broker that has replicas, in the step that would write the record. A second check in the command would report the problem only after the removal.
- **Cost:** Stock's tool is refused too for such a broker, until `towline broker undrain`. The message says so.
- **Test:** `BalanceCommandTest.drainedBrokerStaysRegisteredWhileItHasAReplica`.
