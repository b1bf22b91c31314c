# Q-25: `format --no-initial-controllers` makes a static quorum dynamic

- **Found by:** an independent test of the quorum.
- **Symptom:** The first leadership of that voter raised `kraft.version` for good.
- **Cause:** Its bootstrap snapshot has level 1, which the leader copied to the log together with the static voters.
- **Fix:** A bootstrap snapshot without voters no longer sets the level. That also covers directories that stock or an earlier release
  formatted.
- **Test:** `RaftDriverTest.staticVoterThatWasFormattedToJoinKeepsKraftVersion`.
- **Cost:** None.
- **Same kind:** Such a node also wrote level 1 into its snapshots.
