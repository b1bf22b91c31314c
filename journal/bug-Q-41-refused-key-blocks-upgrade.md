# Q-41: a refused second controller blocks the `kraft.version` upgrade (open)

- **Found by:** an independent test of the quorum's fixes.
- **Symptom:** "Voter 3 has not reported its current directory id", also after the second controller had stopped.
- **Cause:** `VoterUpdates.updateVoter` replaces the voter's report with that of the refused key, and the voter reports once in each epoch.
- **Why it stays open:** no fix has been tried yet.
