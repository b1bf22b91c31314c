# Q-22: a damaged file on the running leader blocks every new broker

- **Found by:** an independent test of the quorum.
- **Symptom:** The broker retried without end, and the leader stayed.
- **Cause:** A failed read only closed the connection, and snapshots were sent unchecked.
- **Fix:** The leader verifies a snapshot when a download starts, at most every 10 s. At damage it logs an error, writes a new snapshot and
  hands over (`DamageResponse`).
- **Test:** `RaftDriverTest.newBrokerCatchesUpAlthoughAFileOfTheLeaderIsDamaged`.
- **Cost:** One read of the snapshot for each wave of downloads.
- **Same kind:** A voter's download is verified too. A damaged log that a voter reads already halted the leader.
