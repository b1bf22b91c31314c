# R-322: a returning broker was unfenced with a deleted topic

- **Found by:** an independent test of the metadata path.
- **Symptom:** a broker was fenced during a deletion, and then caught up slowly. As the new topic's listed leader, it served the deleted topic's records and acknowledged 100 `acks=1` records into it.
- **Cause:** the barrier passes a fenced broker, and the unfencing required only the offset of its registration.
- **Fix:** no broker is unfenced before it has applied every deletion that the barrier has passed, or after a failover the log's end at the activation. That does not depend on a suspicion, so it covers exempt and stock brokers. From its request on, the barrier waits for it, so that further deletions cannot keep it fenced.
- **Cost:** a returning broker stays fenced while it catches up.
- **Test:** `NameReuseBarrierTest.unfencesNoBrokerThatLacksTheDeletionOfAReusableName`, `.unfencesALaggingBrokerWhileFurtherTopicsAreDeleted`, `RecreationScenarioTest`.
