# D-652: a volume without free inodes ends the broker (open)

- **Found by:** an independent test of the memory budgets.
- **Symptom:** Seen once: a broker accepted 300 partitions with 287 free inodes, exited with status 70 at its shutdown, and with 1 at its start. With more inodes, the sampled records were there.
- **Cause:** The reserve counts only bytes, and a partition's directory is created after its first records are acknowledged.
- **Fix, not built:** Count inodes in the reserve, which needs `statvfs`, or create a replica's files before it accepts records.
- **Test:** none yet; see the [open checks](../../open/checks.md).
