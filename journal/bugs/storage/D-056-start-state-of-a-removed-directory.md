# D-56: a replica whose directory was removed forgot the producers of deleted records

- **Found by:** an independent test of storage.
- **Symptom:** after DeleteRecords, a stopped follower's partition directory was removed. Once it led, it knew no sequence or epoch of the deleted records, and stored a retry again.
- **Cause:** the checkpoint kept the start offset, while `towline-start-state` was in the directory. A fetch at the leader's start offset gets no `OFFSET_OUT_OF_RANGE`, and so no state.
- **Fix:** a log that recovers empty, above offset 0 and without a state requests the leader's in its first fetch, before it can join the ISR. If it has lost no record, it ignores a leader that starts earlier.
  The fetcher now also resends a position of which only the last epoch has changed. Without that, the fetch session repeated the request indefinitely.
- **Test:** `ProducerStateTest.recognizesTheRetryOfADeletedBatchAfterTheRemovalOfItsDirectory`. On real processes, the retry is confirmed after a copy from this release, and refused after one from 0.2.0 or stock 4.4.0.
- **Cost:** one more fetch for such a log.
- **Regression:** an independent test found that an intact log without producers restarted too, and lost its last epoch, so a later log comparison elected no leader.
  It now ignores an empty state (`.keepsTheLastEpochOfAnEmptiedLogWithoutProducerState`).
- **Second fix:** after a crash, the write-ahead log can restore all records of a removed directory, if the log was empty at its checkpoint. That log requested nothing.
  The first append to an emptied log now puts the start state into the write-ahead log too, which also helps a sole replica (`.logThatTheWriteAheadLogRestoresKeepsItsDeletedProducers`).
  It costs a second write of that state for each deletion that empties a log.
- **Third fix:** a log with records that has lost only its two state files requests the leader's state too, and replays its records on it before it fetches any (`.requestsTheDeletedProducersAfterTheLossOfItsStateFiles`).
  It costs one more fetch for a log without either file, and a second read of the log if the leader has producers of deleted records. It restores no deleted open transaction.
- **Fourth fix:** such a log could still lead first, or follow a leader that starts earlier. It now merges the [state of the other Towline replicas](../../decisions/replication/incomplete-producer-state.md) in either role, which replaces the replay
  (`.confirmsARetryIfItLeadsDirectlyAfterTheLossOfItsStateFiles`).
- **Fifth fix:** without another member of the ISR, no other copy of that state is available, and the log could not tell the loss from never having had producers. The checkpoint now ends with each log's start offset for which a state was saved,
  which earlier releases ignore. A log that then lacks the state counts as having [lost a segment](../../decisions/storage/lost-segment-election.md) (`.leadsAloneAfterTheLossOfItsStateFilesOnlyIfThatIsAccepted`).
  It costs a full copy of such a log, or an operator's acceptance. A state that an earlier release saved is covered only from the log's next deletion on.
