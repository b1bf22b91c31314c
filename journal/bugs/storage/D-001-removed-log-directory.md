# D-1: removing a log directory erased its partitions on all replicas

**Found by:** independent tests of storage, replication and operations.

**Symptom:** A broker restarted without one of its `log.dirs`, led with an empty log, and the intact replicas truncated. With the ELR, its
partitions could instead stay offline for good (D-19).

**Cause:** The remaining directories had a clean broker epoch, so the controller still counted on every replica of the broker. The directory
report was withheld only for members of the ELR, for ever, and not after a move.

**Fix:** Each checkpoint lists the ids of all log directories. If one is gone, the broker registers as unclean, whatever the metadata says
about its replicas. A stock controller without the ELR keeps even an unclean last ISR member, so `DirectoryReports` also withholds the
report for an ISR member, except for an only replica.

**Test:** `RemovedDirectoryTest`.

**Cost:** The checkpoint gains a trailing list, which earlier releases ignore. Removing even an empty directory is an unclean restart. Under
a stock controller without the ELR, a partition whose last ISR member lost its directory needs an unclean election, as on stock.

**Of the same kind:** Checkpoints of release 0.2.0 and directories of stock have no list. For their first start, only the withheld report
and the controller protect the records.
