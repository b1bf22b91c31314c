# Q-41: a restored sole voter that has restarted on its own snapshot deposes the intact majority (open)

- **Found by:** an independent check of the repairs of [Q-4](bug-Q-4-restored-standalone-voter.md).
- **Symptom:** Once the links healed, the intact voters exited. If the copy's snapshot was beyond their commit point, they installed it
  without an error, and a broker deleted a topic with acknowledged records. Release 0.2.0 does the same.
- **Cause:** After a start from a snapshot, the voter history begins at its end. `ForkCheck` then takes the other leader for a former one,
  and the answer has the copy's later epoch. `SnapshotDownload` sees only a later offset.
- **Not attempted:** Halting at every other leader while the history has no earlier voter set would also halt a valid sole voter: at a
  delayed request of its former leader, or after `quorum recover`. It would not help voters that learn the epoch from a Vote.
- **Workaround:** List every controller in `controller.quorum.bootstrap.servers`.
- **Test:** None yet.
