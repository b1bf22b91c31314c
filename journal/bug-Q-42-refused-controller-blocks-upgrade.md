# Q-42: a refused second controller blocks the `kraft.version` upgrade (open)

- **Found by:** an independent check of the repairs of [Q-3](bug-Q-3-broker-counts-as-voter.md).
- **Symptom:** `Voter 3 has not reported its current directory id`, also after the second controller with that id had stopped.
- **Cause:** `VoterUpdates` keeps one report for each node id, and the voter does not report again in that epoch.
- **Not attempted:** Keeping the reports by directory id.
- **Workaround:** `towline quorum transfer`.
- **Test:** None yet.
