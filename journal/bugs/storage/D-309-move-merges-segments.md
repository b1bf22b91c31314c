# D-309: a move between log directories ignored `segment.bytes`

- **Found by:** an independent test of the data path.
- **Symptom:** a move joined 50 segments of 4 MiB, so a lower `retention.bytes` freed nothing on the full directory.
- **Cause:** the copy has no policy until the switch, and rolled at 1 GiB.
- **Fix:** it rolls where its source's segments end.
- **Cost:** none.
- **Limit:** after a crash, the replay of the write-ahead log still appends to one segment, at most what that log holds.
- **Checks:** five cases of D-300 and D-301 used the merge to delay one replica's compaction. [Adapted](../../checks/adapted-datapath-barriers-repair.patch) to join the files instead, they still fail on 0.4.0.
- **Test:** `ReplicaMovesTest.keepsTheSegmentBoundariesOfItsSource`.
