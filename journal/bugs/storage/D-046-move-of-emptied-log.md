# D-46: a crash during the move of an emptied log lost its producers

- **Found by:** an independent test of histories, as a lead. It reproduces in the simulator.
- **Symptom:** after the restart, the retry of a deleted batch was stored again.
- **Cause:** the source and the target were both empty at the same offset, so the order of `log.dirs` chose between them. A target gets the producers only at the switch.
- **Fix:** of two otherwise equal logs, the one with more producer state is kept.
- **Test:** `ReplicaMovesTest.keepsTheProducersOfAnEmptiedLogAfterACrashBeforeTheSwitch`.

## A crash just after the switch

- **Found by:** an independent test of that fix.
- **Symptom:** in 11 of 37 kills, the retry of a deleted batch was stored again, also if the log was not empty.
- **Cause:** the target's start state raises no log version, so `ReplicaMoves.finishWhenDurable` deleted the source while that state was only queued.
- **Fix:** the move also waits for a save of the target's checkpoint file, which commits the write-ahead log first. DescribeLogDirs lists the move until then,
  so that a client which awaits its end can start the next one.
- **Test:** `ReplicaMovesTest.keepsTheProducersOfDeletedBatchesAfterACrashAtTheSwitch`. On real processes, with SIGKILL at a `Moved` line during the move of 100 logs,
  5 of 20 kills stored retries again before the fix, and none of 20 after it.
- **Cost:** a move ends one write of the checkpoint file later. Concurrent moves share that write, and a DeleteRecords response can wait for it.

## Of the same kind

These were found by reading, and shown only in the simulator, by `ReplicaMovesTest`.

| Bug | Fix | Test |
|---|---|---|
| The target's high watermark was saved up to 5 s after the source's deletion. A crash reset it to the start offset, so a truncation would keep no stray | The same save | `keepsTheHighWatermarkAfterACrashAtTheEndOfAMove` |
| The switch took the target's start offset for durable, so a follower could report a deletion that neither log had synced | The durable start offset carries over | `reportsNoStartOffsetThatNeitherLogHasSynced` |
| The copy could sync a start offset or records before the source did, and then win the recovery without the producers | It copies only what the source has synced, and the switch queues the start state before the remaining records | `keepsTheProducersIfTheTargetSyncsBeforeADeletionInTheSource` |

A recovery reads the target's aborted transactions from its batches, so they need no wait. A follower already waits for its stray before it truncates or discards a log.
