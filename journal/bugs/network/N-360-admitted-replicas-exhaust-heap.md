# N-360: the admitted number of replicas does not fit the heap

- **Found by:** an independent test of the limits.
- **Symptom:** three brokers of 256 MiB with 33,000 replicas each, just below the limit, all exited after one was killed and returned.
- **Cause:** the limit admitted a replica for each 8,000 bytes of heap. An idle one takes 4.1 KB, so they had half of the heap, while the pools and the metadata already had all of it.
- **Fix:** the metadata and the replicas of the fullest broker share the metadata's fifth of the heap, and the pools have the rest. Creating `__share_group_state` is exempt, like the other coordinators' topics.
- **Cost:** a broker gets about 49,000 replicas per GiB of the controller's heap instead of 134,000. One that already has more keeps them.
- **Test:** `MetadataGrowthTest.refusesMoreReplicasThanABrokersHeapHolds` and `countsTheMetadataAndTheReplicasTowardOneLimit`; `ResourceBudgetTest`.
