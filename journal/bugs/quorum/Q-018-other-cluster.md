# Q-18: a voter believes another cluster's leader

- **Found by:** an independent test of the quorum.
- **Symptom:** A restarted voter marked its log incomplete and spread a foreign epoch.
- **Cause:** DescribeQuorum has no cluster id.
- **Fix:** A probe, which has one, precedes it on the same connection (`QuorumDescription`).
- **Test:** `VoterAddressTest.ignoresLeaderOfAnotherCluster`.
- **Cost:** One more request at a start.
- **Same kind:** `LeaderCatchUp` takes the same path.
