# Independent test of the fixes of full volumes and checksums

It ran on 2d11b265c, on real processes, for about 20 minutes, mostly on loop-mounted ext4 and XFS. It covered 1aadbe632, cff212a0a and 7c57e1575 ([full volumes](../decisions/storage/full-volumes.md)),
c7c3ddb5f ([T-48](../bugs/transactions/T-048-reused-cached-sequence.md)), 8a27e68e7 and 5ea91775f ([D-310](../bugs/storage/D-310-damage-after-verification.md)), and d5ac8e4d6.
No check found an acknowledged record missing.

## Finds

All four are outages that came with 1aadbe632. Each showed at least twice, and not without its trigger.

| Find | Steps and result | Cause | In 0.4.0 |
|---|---|---|---|
| A broker with a blocked metadata log is elected, and never learns it | Another program fills the volume of `metadata.log.dir`, and about 40 MB of metadata follow. Create a topic, and stop another broker. Three partitions accept no write until the space is freed, after 43 to 75 s, and that stop takes 31 s. With the metadata in `log.dirs`, only the new topic is unavailable (one run) | The metadata fetch pauses behind the blocked disk thread, while heartbeats continue and the broker stays unfenced | It exits, and the longest pause is 0.7 s |
| A blocked directory frees nothing (ST5, ST8) | The metadata directory has space. Once a write is blocked, delete a topic of 96 MB and lower the retention of another. After 45 s, all files remain and writes are refused. A restart helped once; in the other run the start exited, since the ballast was spent | `LogRegistry.releaseDeletedLogs` needs the lock of the commit that waits for space | It exits |
| One full directory blocks a broker's start (ST7, RP13) | A start deletes the ballast of a full volume, and the other program takes that space before the registration, which a paused controller delays. The healthy directory is not served until the space is freed | `Node.start` enables blocking before `DataPlane.start` saves the broker epoch in each directory | It exits in a similar run |
| A refusal for inodes is silent and permanent (ST6) | With 388 free inodes and a reserve of 204, a request for 50 empty partitions and one other is refused at each retry. Nothing is logged, and no leadership moves | `ProduceHandler.checkSpace` counts all empty logs of the request, and `FreeInodes.measure` only one | Not run |

The first three are [D-1120](../bugs/storage/D-1120-blocked-writes.md), and the last is [D-1121](../bugs/storage/D-1121-refusal-above-inode-reserve.md).

## What held

| Test | Result |
|---|---|
| Three combined nodes on XFS under load: 5 fills of one or all volumes, with kills, a SIGTERM and starts on the full volume | All 5 such starts succeeded, and the ISRs were complete in about 2 s. The leaders had all of about 11,000 acknowledged records |
| Two data directories, one of them filled, 3 runs | The healthy one's partitions paused for at most 0.7 s |
| Moves out of a blocked directory, a re-created topic, then SIGKILL or SIGTERM | No record was missing |
| A kill with 25 MB of 200 new partitions in the write-ahead log, then a full volume, on ext4 and XFS | Both started, with all 5,000 records |
| Segments deleted by hand on three nearly full brokers in turn, two of them killed during the new copy | All rejoined, after 113 stray segments were deleted. The replicas' bytes were equal |
| A controller's restart beside a blocked metadata log; a blocked voter | No producer paused for over 1.3 s |
| Reused sequences of compacted batches: an upgrade from 0.4.0, a move, a compaction and 6 kills, 4 of them just after a move's request | Each retry was confirmed, and all other records were refused |
| A rollback to stock 4.4.0 with `towline-checksums`, and another swap | Stock started, and the swap deleted the file |
| Three flipped bits and a truncated segment during responses of 16 MB to two slow readers | Each got an intact prefix and a closed connection. The segment was repaired within 1 s |

## Verdicts

- The fixes of D-650, D-651, T-48 and D-310 hold. d5ac8e4d6 only moves code, by reading. The fixes of D-152 and D-652 lose nothing, but have the four finds.
- No changed test is weaker than its subject requires. `VerifiedReadTest` now expects an error for a truncated region, and the deleted test of `LogStoreTest` went with its method.
- By reading, two parts have no test that would fail without them: that `Node` uses `RetryingDisk`, and that `ResponseBuffers` sends through `readChunk`.

## Leads

- After a return to 0.4.0, other records passed for the retries of all 45 compacted batches, since it ignores `towline-checksums`. The next upgrade refused them again. Seen once.
- After the rollback, stock confirmed only each producer's last compacted batch, 25 of 75 retries, and so did Towline after the next swap. It was not compared with a log that only stock had written.
- A broker with one blocked and one healthy directory exited with 143 at SIGTERM; recovery.md says 70.
- By reading, `newLogCount` sums a request's empty logs over all directories.
- Not run: power losses, quotas, tiered topics, the spare inodes at a start, a truncation during a response, and the removal of a stray while its source fails.

## Follow-up

- The retries after a return to 0.4.0 are that release's own bug, [T-48](../bugs/transactions/T-048-reused-cached-sequence.md), by reading. No document of 0.4.0 offers a downgrade, and deployment.md now says that none is supported.
- By reading, a stop exits with 143 if the full directory is already offline, and with 70 if its last checkpoint fails. recovery.md now names the cases of 70.
- `RetryingDisk` is gone. `FileTransferTest` now fails if a leased region is sent with `sendfile`.
