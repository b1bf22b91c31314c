# T-22: listings have duplicates after a restart, or omit entries

- **Found by:** an independent test of suspected bugs, and a check of client histories.
- **Symptom:** fresh clients listed 50 entries for 30 after a restart. A client whose broker list lacked a returned broker listed 20,
  without an error.
- **Cause:** a start counted as an omission for every client, while an unfencing did not count at all. Any request with the same client id
  was taken as proof of a current broker list. A broker forgot that it had refused a listing for a leaderless partition.
- **Fix:** a start and an unfencing count alike, and such a refusal counts as a resignation. Only a Java or librdkafka client that connected
  after the unfencing, and whose id has just reached the successor, is spared the duplicates.
- **Test:** `GroupReadTest.listsTheGroupsOfAReturnedBrokerThatTheClientDoesNotKnow`; `listsEachTransactionOnceAfterAMove`, which now
  restarts a broker and also lists with a used client id (C-3).
- **Cost:** other clients get duplicates for 60 s after an unfencing too. Two new state filters between brokers, which 0.2.0 ignores.
- **Of the same kind:** librdkafka opens new connections with an outdated broker list, so another client's listing with the same id made it miss
  entries. The former coordinator now spares no duplicates within 4 s of a listing with that id on another connection.
- **A stock successor** that had not applied its election listed nothing and no error, as a check of client histories found. The former coordinator now first
  describes a key of each partition there, and fails retriably at a refusal (`CoordinatorProbe`; `LaggingSuccessorTest`). If ACLs deny that key, it asks whether the successor
  leads ([T-7](T-007-deposed-coordinator-heartbeat.md)). Transactions need [a permission](T-078-stock-hides-transactions.md) too.
- **A partition without a leader** was omitted if its replicas returned between a client's Metadata and its listing, as the same check found. Every serving broker
  now counts that state as its own resignation (`GroupReadTest.listsThePartitionsThatHadNoLeaderWhenTheClientReadItsBrokerList`). A client that is not spared
  the duplicates then gets one from each broker, for 60 s.
- **Attempt:** [pairing a client's requests](../../decisions/coordinators/listing-pairs.md) removed most duplicates, but listed 20 of 30 groups where this rule lists all. It was reverted.
- **Open:** no request names its listing. Let client X ask only the former coordinator, while Y, with the same id, asks the successor and its
  other request is late or absent. Both brokers see the same as when one client asks both. Supplying the entries gives that one client
  duplicates, and omitting them fails X. The same holds for the duplicates of a client whose broker list has no known age.
- **The promise of 0.2.0** was no duplicate after an unfencing without a restart, and no omission. That release kept the first half only, and the two cases above
  show that no rule at the former coordinator keeps both. Duplicates are the lesser error.
- **No protocol between brokers is exact.** In a rolling restart, brokers F and S return one after the other. Three clients share an id: X knows only F, Z only S, and Y both. F cannot tell Y's request
  from X's, even if it knows of every request to S, since Z may have sent that one. The same holds for S. X needs an entry from F and Z needs it from S, so Y gets it twice.
- **Attempt:** in 0.4.0, F [claimed the partitions](../../decisions/coordinators/listing-claims.md) and S omitted them. That caused [T-147](T-147-listing-lacks-a-coordinator.md).
- **Fix of the duplicates after one broker's return, for new Java and librdkafka clients:** without the claims, [they reached every client](../../decisions/coordinators/listing-overlap.md). The returned coordinator now [delegates its listing](../../decisions/coordinators/listing-delegation.md), and that page has the cost.
  Tests: `ListingHistoryTest`, and in `GroupReadTest`, `listsEachTransactionOnceAfterAMove`, `listsEveryGroupAfterAPauseWhetherOrNotTheClientKnowsTheBroker` and `listsGroupsToAListingThatReachesTheirCoordinatorOnlyAfterItsReturn`.
- **State:** duplicates are open in a rolling restart, for an id that lists across a move or a return, and after any return for [a client that may ask a single broker](T-750-delegation-omits-own-groups.md).
- **Expected to fail:** the checks for duplicates in `GroupReadTest`'s `listsIdsThatMoveBetweenTheRequestsOfASlowListing` and `listsEveryGroupAfterAPauseWhetherOrNotTheClientKnowsTheBroker`.
