# Q-3: a broker with a voter's id counts toward commits

- **Found by:** an independent test of the quorum.
- **Symptom:** A change was acknowledged while one disk had it, and was then lost.
- **Cause:** A broker fetched under its own key, which the leader matched with a voter, although a broker neither syncs its log nor votes.
- **Fix:** A broker fetches anonymously, and warns, if the voter set has its key.
  In a static quorum it does so until DescribeQuorum shows that its id is free; while that request fails, it goes by its own
  `controller.quorum.voters`, if set (`ObserverIdCheck`).
- **Test:** `RaftDriverTest.brokerWithIdOfVoterCompletesNoMajority`.
- **Cost:** Without that key, a broker of a static quorum is missing from the observers of DescribeQuorum if it lacks `DESCRIBE` on the cluster.
- **Same kind:** A broker that `add-controller` names becomes anonymous with that record. A stock broker that is a dynamic voter syncs its log.

A stock or 0.2.0 broker with a static voter's id still counted, because its Fetch differs from that voter's only in the directory id, which
a static voter list lacks. The leader now sends that id in a BeginQuorumEpoch to the voter's address, and counts the sender only if the
answer is not INVALID_VOTER_KEY (`VoterKeyCheck`). The result lasts for the process, so a reconnection does not depend on it.

- **Test:** `VoterAddressTest.stockBrokerWithIdOfStaticVoterCompletesNoMajority`.
- **Cost:** One request for each voter at a process's first leadership, in parallel with the first commit. A static voter that its leader
  has never reached does not count.
- **Not covered:** A stock leader, which makes the decision itself. A verified voter that restarts as a stock broker on the same directory
  under the same leader process, without `controller.quorum.voters`.
  Verifying each connection would cover that, and was not built: a voter that restarts at a new address would be ready but not count
  until the leader resolves its name again, so a rolling restart could lose the majority.
- **Expected to fail:** `KnownQuorumBugsTest.stockBrokerOnTheDirectoryOfAVerifiedVoterCompletesNoMajority`.

An independent check found that a voter at a new address then never counted, so a rolling change of addresses stopped the quorum. Its
UpdateRaftVoter, which no broker sends, now verifies it too (`VoterAddressTest.staticVoterCountsAlthoughItsLeaderCannotConnectToIt`).
Stock 3.9 and 4.0 send none in a static quorum.
