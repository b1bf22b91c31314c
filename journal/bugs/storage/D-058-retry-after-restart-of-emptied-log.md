# D-58: a retry is stored again after the stock leader of an emptied log has restarted (partly open)

- **Found by:** an independent test of mixed clusters.
- **Symptom:** DeleteRecords emptied a log, its stock leader restarted, and a Towline follower's directory was removed. That follower then led, and stored the retry of a deleted batch again.
  A cluster of only stock 4.4.0 does the same. Without the restart, the retry is refused as in [M-33](../migration/M-033-retry-after-copy-from-stock.md).
- **Cause:** stock [keeps no producer snapshot](../transactions/T-072-retry-of-deleted-batch.md) for an emptied log, so the restarted leader describes no producers. The only other state was in the removed directory.
- **Why nothing prevents it without another Towline replica:** the batch remains only in stock's segment, below the start offset, where no request can read it. The new copy gets the same responses as if the
  first attempt had never arrived, and must store the batch in that case. A refusal would apply to the first batch of every producer that writes event times.
- **Fix, with one:** the copy merges the [state of the other Towline replicas](../../decisions/replication/incomplete-producer-state.md) (`ProducerStateTransferTest`).
- **Expected to fail:** `KnownBugsTest`, case `retry-after-restart-of-emptied-log`.
