# D-1360: an exact repair undoes the compaction that a later segment's repair imported

- **Found by:** [an independent test of the order of repairs](../../checks/repair-order-and-registration-fixes.md). No release has this bug.
- **Symptom:** one replica has a damaged record, and in a later segment a damaged tombstone or abort marker for it. One peer has expired both, and another has the record.
  After the repairs, the deleted key returns, or a copy of that log serves the aborted record to `read_committed`.
- **Cause:** `RemovedRecords` compared only readable records, so the import of the first peer's gap skipped the earlier segment. Its exact repair, which reads no other segment, then restored the record.
- **Fix:** an import also replaces each earlier segment that a scan could not read, from the same peer, oldest first.
  It is refused if an interruption between two of those segments could leave a record without its tombstone or marker ([D-1361](D-1361-dependent-damaged-segments.md)).
- **Rejected,** by reasoning: waiting for the earlier segments' repair. Unless it is exact, that repair waits for the later ones ([D-1211](D-1211-repair-before-later-damage.md)).
- **Cost,** not timed: such an earlier segment takes the peer's gaps and is saved as a stray, even if another replica has its lost bytes.
- **Tests,** in `CompactedRepairTest`: `keepsAKeyDeletedIfItsValueAndItsTombstoneAreDamaged` and `keepsTheCommittedValuesAfterDamageInManySegments`.
  Without the fix, the second has a wrong table in 4 of 150 seeds. With it, none of 500 has; a seed ends early if it meets D-1361.
