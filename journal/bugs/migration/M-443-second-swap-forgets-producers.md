# M-443: a rollback and a second swap forgot the producers of deleted batches

- **Found by:** an independent test of the core.
- **Symptom:** Beside two Towline replicas with the full state, the swapped one stored two retries again, and its last stable offset passed an open transaction.
- **Cause:** After a rollback, stock rebuilds its producers from the batches that remain. The conversion took that snapshot for complete.
- **Fix:** A converted state counts as lacking the batches below the start offset, so the replica [merges its peers' state](../../decisions/replication/incomplete-producer-state.md).
- **Cost:** For `producer.id.expiration.ms` after a swap, a replica with a start offset above 0 sends one request to each Towline member of the ISR at each start. If it is elected first, it refuses writes retriably until they have answered.
- **Test:** `DeletedOpenTransactionTest.keepsTheTransactionAfterARollbackAndASwap`.
