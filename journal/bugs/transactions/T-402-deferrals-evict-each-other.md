# T-402: retries after a topic's re-creation were refused until they timed out

- **Found by:** an independent test of the limits, with 150 producers and 1,000 partitions.
- **Symptom:** 7 to 14 million refusals, and most sends failed at `delivery.timeout.ms`.
- **Cause:** `DeferredBatches` remembered the latest 50,000 refusals. Retries arrive in the order of their refusals, so each key was evicted just before its retry.
- **Fix:** A full set keeps its keys and refuses without recording, so each round admits 50,000. It evicts only a key that has had no retry for 30 s. Random eviction needs no timeout, but admits only e^-24 of 1.2 million keys in a round.
- **Cost:** A timestamp for each key.
- **Test:** `DeferredBatchesTest`.
