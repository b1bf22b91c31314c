# M-17: auto-join under a 4.0 leader removes a voter and never adds it

- **Found by:** an independent test of the quorum.
- **Symptom:** A controller with a replaced disk stayed an observer, and logged nothing.
- **Cause:** It needed version 1 of AddRaftVoter, and dropped the failure.
- **Fix:** It uses version 0 with such a leader, and logs a refusal.
- **Test:** `VoterChangeTest.joinsUnderLeaderThatHasOnlyTheFirstVersionOfAddRaftVoter`.
- **Cost:** None.
- **Same kind:** None found.
