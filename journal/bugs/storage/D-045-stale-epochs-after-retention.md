# D-45: a swap undoes a retention pass that ran during stock's shutdown

- **Found by:** an independent test of the fix of [D-35](D-035-cleaner-input-taken-for-retention.md), which caused the first symptom.
- **Symptom:** the earliest offset falls, and the expired records are served until the next retention pass. If `retention.ms` was raised in between, they stay. If stock was restarted
  once before the swap, the conversion reports a missing segment instead, and a replica is fetched again. No record is lost.
- **Cause:** that pass [does not rewrite](D-032-retention-during-stock-shutdown.md) `leader-epoch-checkpoint`, and stock's restart removes the renamed segments but keeps that file.
- **Fix:** retention renames the producer snapshot of every segment that it deletes, and compaction keeps that of its first input. If each renamed segment has a `.snapshot.deleted`
  and no `.snapshot`, and they reach the first remaining one, the conversion keeps that start offset. On real stock 4.4.0 and 3.9.1, with the earlier epoch file put back,
  a retention pass is now kept, and a first compaction whose output was removed is still restored.
- **Test:** `StockConversionTest.recognizesARetentionPassByItsRenamedSnapshots`.
- **Why the rest stayed open in 0.3.0:** a log's first segment has no snapshot at offset 0 or after a start of stock. Those files, and the ones after a restart, equal those of a lost first segment
  or of a first compaction whose output is lost. The other reading makes every replica delete those records.
- **Why the policy does not decide it:** no file of a log directory proves that a log was never compacted, since stock checkpoints the cleaner's offset only after a pass.
  The broker's metadata would give only the last `cleanup.policy`: a topic can lose `compact` just after its first compaction, and a metadata snapshot has no history.
  Without a topic value, the policy also depends on the file that stock ran with, which can differ from Towline's. A wrong guess deletes committed records on all replicas,
  while the restoration only returns expired ones. A replay of the policy's history was therefore not built.
- **Found by an independent test of that fix:** the check also examined the renamed segments of an earlier pass, and failed at the one at offset 0. It now ends at the start offset
  (`StockConversionTest.recognizesARetentionPassBesideTheRenamedSegmentOfAnEarlierOne`).

## Closed after release 0.3.0

By [the rule for gaps](../../decisions/storage/conversion-gaps.md), no segment is restored. The start offset stays if the renamed segments reach it and neither the policy nor the cleaner's checkpoint shows compaction.
Otherwise the broker refuses to start until an operator decides. A lost output of a first compaction is missed only if its topic also lost `compact` in the minute before stock removes the input, and stock stopped before the cleaner's checkpoint.
Tests: `StockConversionTest.acceptsARetentionPassDuringStocksShutdown` and `.refusesARaisedStartOffsetThatRetentionDoesNotExplain`.
