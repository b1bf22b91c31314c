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
answer is not INVALID_VOTER_KEY (`VoterKeyCheck`). Independent checks found three gaps, each with a test in `VoterAddressTest`.

| Gap | Fix | Test |
|---|---|---|
| A voter at a new address never counted, so a rolling change of addresses stopped the quorum | Its UpdateRaftVoter, which no broker sends, counts too. Stock 3.9 and 4.0 send none in a static quorum | `staticVoterCountsAlthoughItsLeaderCannotConnectToIt` |
| A second controller with the voter's id counted through that report | Not once the address has refused its key | `secondControllerWithIdOfStaticVoterCompletesNoMajority` |
| The result lasted for the process, so a stock broker on a verified voter's directory counted | It ends with the epoch, and at a Fetch without a high watermark on a new connection, with which every new process begins | `stockBrokerOnTheDirectoryOfAVerifiedVoterCompletesNoMajority` |

- **Cost:** One request for each voter in each epoch, in parallel with the first commit, and one after its restart. A voter that restarts at a
  new address counts once it has caught up, or with stock 3.9 or 4.0 once the leader reaches it.
- **Not covered:** A stock leader, which makes the decision itself. A second controller while the voter's address has never answered for its
  key: it has the messages of that voter's replacement on another host, which must count. In both cases the listed address is silent, and another directory
  fetches and reports itself under the voter's id. They differ only in whether the first directory runs again, which no node can know.
- **Failed attempt:** Counting only a key that the address has confirmed stopped the quorum at a rolling change of addresses (first row above).
- **Expected to fail:** `KnownQuorumBugsTest.secondControllerWithIdOfUnreachableStaticVoterCompletesNoMajority`.
