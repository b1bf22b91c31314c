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
