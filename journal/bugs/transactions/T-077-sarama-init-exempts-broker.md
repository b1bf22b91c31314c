# T-77: a transactional Sarama producer exempted its coordinator from suspicion

- **Found by:** a review of [T-71](T-071-sarama-init.md). A test on real processes reproduced it.
- **Symptom:** after an InitProducerId 2 without ApiVersions, a paused broker was not suspected.
- **Cause:** that fix counts the request as one that is not repeated, which `ExemptionRecorder` took for kafkajs or kafka-python.
- **Fix:** only versions 0 and 1 renew the exemption. Neither of those clients sends version 2.
- **Test:** `SuspicionExemptionTest`.
- **Cost:** none.
- **Of the same kind:** without ApiVersions, Sarama's InitProducerId 0 and 1 and its other transaction requests of those clients' versions still renew it. They are the same bytes.
