# Data that recovery cannot place

## Problem

Recovery took every directory that the checkpoint did not list, and that held only log files, for the remainder of a deleted log.
`mv a/events-0 b/` on a stopped broker therefore deleted the partition (W10). Of the 22 cases in `ManualDirectoryChangesTest`,
written before the fix, 20 failed. Others of the kind: a directory that was put back was truncated to the checkpoint's end;
removing the first segment by hand deleted the rest; of two copies the shorter was deleted even if it was newer; a missing checkpoint
let the write-ahead log be overwritten; a subdirectory in a deleted partition failed the whole log directory.

## What proves a deletion

| Option | Verdict |
|---|---|
| The checkpoint omits the log | The defect |
| The checkpoint lists deleted identities | A move through the API, a crash and a move back by hand gives the same name and topic id |
| A marker with the log id in each directory | Exact, but a third file for each new replica, and none in existing data |
| The directory's own name: rename first, remove later | Chosen. It costs nothing at creation, and a replica without files costs no disk call at deletion |

The checkpoint lists deleted identities only so that a directory whose rename a crash prevented becomes a stray and not a log.
That costs disk space after a crash within a deletion. A directory now needs a durable Create entry before it exists; otherwise an
ordinary crash would look like an operator's copy.

## Moved directories

Adopting the directory as it is would be enough for stock's behavior, but the source holds the start offset and, after a crash,
acknowledged records. So all directories replay before any of them starts a new write-ahead log, and the target replays the
source's entries. Holding all write-ahead logs in memory at once would multiply the heap of a start by the number of directories,
so a broker with several reads each twice: once for identities, once for records.

## A missing middle segment

Recovery cut the log at the gap and kept the later segments as a stray, where stock serves them.

| Option | Verdict |
|---|---|
| Close the gap with an empty batch everywhere | A replica would later lead, and hide records that the others have |
| Repair the gap in place | Not built. Leader epochs and transactions that began in the gap would have to be rebuilt too |
| Close it on the only replica, and fetch any other again | Built first. If all replicas lacked the segment, all became strays, and an empty log was elected |
| Close it, and keep the log until the partition has a leader | Chosen, also for a missing first segment. A follower then copies the whole partition |

A log comparison saw only log ends, so it could have elected the gap over a complete copy. Such a replica now answers it with `logStartOffset` -2.
It loses to a log with the same end, or to a formerly in-sync one that reaches its high watermark. Logs with different gaps are not merged; the
losers' strays keep their records. A filled gap looks like compaction, hence the file `towline-gap`.

## Deletion and checkpoints

The same rename fixes L2. The checkpoint thread removed each deleted directory with three syncs. Deleting 10,000 non-empty
partitions beside 50 MB/s, one run each on one node of a shared 32-core machine:

| Build | Slowest record | Retried records |
|---|---|---|
| 51e5617 | 7,903 ms | 358 |
| 5173522 | 56 ms | 0 |

Expired segments had to be deleted in order, with a sync each, to leave no gap. Recovery now ignores files below the start offset,
so they take one unsynced rename. Segments that a truncation removes are still deleted in order by the next flush, since new
batches may reuse their names.

## Wrong guess

The first version let the source of a move replay the log too. It listed an empty log, and a power loss at the 34th operation of that
start made the next one truncate the moved log to it. The test that fails each operation in turn found it.
