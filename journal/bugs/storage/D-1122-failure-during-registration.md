# D-1122: one directory that fails during the registration ends the broker

- **Found by:** an [independent test](../../checks/full-volume-and-checksum-fixes.md) of full volumes, in 0.4.0 too.
- **Symptom:** another program fills one of two volumes after the recovery of the logs and before the registration ends. The broker exits with status 70, although its other directory is healthy.
- **Cause:** `DataPlane.start` threw if it could not save the broker epoch in a directory. A background error before the first metadata ended the broker too, since the empty image supports no directory assignment.
- **Fix:** such a directory goes offline, and each failure is handled once the first metadata is applied. The broker still exits if no directory is left.
- **Rejected,** by reasoning: dropping the directory's recovered logs, as after a failed recovery. The registration has vouched for them, so a replica whose directory the controller does not know could restart empty inside the ISR.
- **Cost:** a background error in the last directory before the first metadata ends the broker only when that metadata arrives. It serves nothing until then.
- **Tests:** `LogDirectoriesTest.startsWithoutADirectoryThatFailsDuringTheRegistration` and `staysUpIfADirectoryFailsBeforeTheFirstMetadata`.
- **On real processes,** either of two directories was renamed while the broker waited for a paused controller, one run each. The broker served the other directory's partitions, and all records were there after a restart with both. Before the fix it exited.
