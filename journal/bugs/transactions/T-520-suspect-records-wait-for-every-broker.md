# T-520: suspect share records wait for every broker

- **Found by:** a review of the first fix of [T-466](T-466-fatal-record-archives-others.md), 24d99d6c. No release has it.
- **Symptom:** after a consumer's crashes, 500 records took 52 fetches with 4 simulated brokers and 396 with 24, and their partition delivered nothing else. At 300 brokers, each turn would have taken 90 s to come.
- **Cause:** all unfenced brokers took turns of 300 ms with suspect records, whether or not they had any.
- **Fix:** one broker grants [a lease of the member](../../decisions/coordinators/isolated-share-deliveries.md) to the leader that asks for it.
- **Cost:** see T-466.
- **Test:** `ShareIsolationTest.redeliversSuspectRecordsWithoutAnEmptyFetchInAClusterOfAnySize`.
