# D-57: a stock leader that crashes forgets a DeleteRecords (open)

- **Found by:** an independent test of mixed clusters.
- **Symptom:** a stock leader acknowledged DeleteRecords, was killed, and led again with start offset 0 and the deleted records. A cluster of only stock 4.4.0 does the same,
  and so does that broker if it is swapped after the crash. After a clean shutdown the start offset stays.
- **Cause:** stock saves a start offset inside a segment only every `log.flush.start.offset.checkpoint.interval.ms` (60 s).
- **What Towline already prevents:** if a Towline follower has the same end, the log comparison elects that, and the deletion stays. The stock broker leads again only if it has later records,
  is the only replica, or a stock controller elects it.
- **Why no Towline node can prevent the rest:**
  - A follower cannot hold its acknowledgement until stock's checkpoint, since no response shows that, and a sole replica has no follower.
  - A follower or controller could repeat the deletion up to the highest start offset that it knows. That offset can also come from a stock leader that
    [lost its first segment](D-043-stock-leader-lacks-first-segment.md), so this would delete the only copy of committed records. The leader would also serve them until then.
  - The conversion could use `leader-epoch-checkpoint`, whose first entry DeleteRecords raises at once. But a real stock follower whose epoch file had been removed wrote the same entry,
    `0 3`, without any deletion. Once it led, every replica would delete those records.
- **Expected to fail:** `KnownBugsTest`, case `stock-leader-forgets-deletion`.

## Why a refusal does not close it

[The rule for gaps](../../decisions/storage/conversion-gaps.md) replaces a guess with a refusal where stock's files show that something is missing. Here two histories give a running Towline node the same responses:

1. DeleteRecords raised the start offset of stock replica B to a segment's base, and replica A forgot or missed that.
2. Nothing was deleted, and B lost its first segment or applied retention before A.

Adopting B's start offset deletes the only copy of committed records after a lost segment, and keeping A's undoes the deletion. Waiting for an operator would follow nearly every crash,
since stock replicas apply retention independently. The same holds for the log comparison of [R-47](../replication/R-047-comparison-undoes-deletion.md).
The deletion is in no metadata record, and a stock leader tells no Towline node of the request.

**Attempt, not kept:** the conversion refused a log whose first leader epoch starts above its start offset. On real processes, it refused the log with the forgotten deletion once stock had restarted and served those records again.
It also refused an intact follower whose epoch file had been removed, where the remedy of repeating the deletion would delete committed records. Directly after the crash it did not run, since a log without a recovery point may lack that file.
The converted log is the one that stock itself serves. A lower `log.flush.start.offset.checkpoint.interval.ms` shortens the window on every path.
