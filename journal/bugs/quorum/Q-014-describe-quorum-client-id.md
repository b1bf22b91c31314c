# Q-14: a deposed leader answers DescribeQuorum for some client ids

- **Found by:** an independent test of suspected limits.
- **Symptom:** A client with the id `raft-client-9` got a success in an old epoch.
- **Cause:** The client id alone exempted a request from the confirmation of the leadership.
- **Fix:** DescribeQuorum is exempt only after a probe on the same connection.
- **Test:** `RaftDriverTest.leaderWithoutMajorityDescribesNoQuorumToClientWithIdOfReplica`.
- **Cost:** A voter of release 0.2.0 waits for the confirmation.
- **Same kind:** Stock replicas send the other three exempt requests, so those still go by the client id.
