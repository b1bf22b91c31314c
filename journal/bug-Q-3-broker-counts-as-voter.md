# Q-3: a broker with a voter's id counts toward commits

- **Found by:** an independent test of the quorum.
- **Symptom:** A change was acknowledged while one disk had it, and was then lost.
- **Cause:** A broker fetched under its own key, which the leader matched with a voter, although a broker neither syncs its log nor votes.
- **Fix:** A broker fetches anonymously, and warns, if the voter set has its key.
  In a static quorum it does so until DescribeQuorum shows that its id is free; while that request fails, it goes by its own
  `controller.quorum.voters`, if set (`ObserverIdCheck`).
- **Test:** `RaftDriverTest.brokerWithIdOfVoterCompletesNoMajority`.
- **Cost:** Without that key, a broker of a static quorum is missing from the observers of DescribeQuorum if it lacks `DESCRIBE` on the cluster.
- **Same kind:** A broker that `add-controller` names becomes anonymous with that record. A stock broker with a static voter's id still
  counts, as it does under a stock leader: its Fetch equals that voter's.
- **Expected to fail:** `KnownQuorumBugsTest.stockBrokerWithIdOfStaticVoterCompletesNoMajority`.
