# D-300: a repair committed an aborted record, restored a deleted key, or dropped a marker

- **Found by:** independent tests of the data path and of repairs.
- **Symptom:** after one flipped bit in a compacted log that had been moved or copied, `read_committed` returned an aborted record, or a deleted key returned. In another case a transactional batch lost its marker, which stalled `read_committed` on every later copy.
- **Cause:** the repair took `cleanOffset` for how far the local log was compacted, but a move, a copy and a crash set it back. It also took whole segments of a peer that it judged more compacted, without filtering their transactions.
- **Fix:** the result lacks what either replica has compacted, and the local log's gaps show what it has ([the decision](../../decisions/storage/segment-repair.md)). No compaction pass runs during a repair.
- **Cost:** the repair of a compacted log reads the rest of the local log and the peer's compacted part. If the peer has compacted the damaged range, it reads the peer's earlier segments three times and rewrites the local ones. A replica that is copying such a log repairs it after the copy.
- **Later:** [D-560](D-560-repair-imports-lost-records.md) and [D-561](D-561-repair-never-ends.md) replaced the intersection, and these costs.
- **Test:** `CompactedRepairTest`, which failed in 10 of 40 seeds and now passes 400.
