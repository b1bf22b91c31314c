# R-601: A return or an expansion removes the backlog mark

- **Found by:** an independent test of the fix of [R-343](R-343-orderly-stop-loses-acks-one.md).
- **Symptom:** With `min.insync.replicas=3` and one broker down, the leader's restart and a later orderly stop lost ten `acks=1` records.
- **Cause:** Every election and every AlterPartition removed the mark, and a leader marked only the records of its own epoch.
- **Fix:** The controller keeps the mark while replicas are eligible and the leader comes from the ISR. It ends when the ISR has its minimum size, or when an eligible replica is elected.
  A stock or 0.4.0 leader's AlterPartition still removes it.
- **Rejected:** A leader could mark an inherited backlog again. A follower does not know which of its records were acknowledged with `acks=1`, and the partition would be unmarked for one commit.
- **Cost:** None.
- **Test:** `BacklogMarkTest.markStaysUntilTheIsrHasItsMinimum`
- **Of the same kind:** The mark shares its state with an unclean election, so a marked leader that had lost a segment took the loss as accepted. An unclean election leaves no eligible replica,
  which now tells them apart (`LostSegmentEpochsTest.backlogMarkAcceptsNoLoss`).
