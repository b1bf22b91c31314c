# Q-41: a refused second controller blocks the `kraft.version` upgrade

- **Found by:** an independent test of the quorum's fixes.
- **Symptom:** "Voter 3 has not reported its current directory id", also after the second controller had stopped.
- **Cause:** `VoterUpdates.updateVoter` replaced the voter's report with that of the refused key, and the voter reports once in each epoch.
- **Fix:** the leader keeps the reports by directory, and takes that of the directory whose Fetch it counts.
- **Test:** `VoterChangeTest.upgradesToTheVotersOwnKeyAfterTheReportOfASecondController`.
- **Cost:** none.
- **Same kind:** a key that the voter's address had refused could become the voter while it was the last sender. It now needs a Fetch that counts.
