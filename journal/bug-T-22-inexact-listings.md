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
- **Of the same kind:** no request names its listing, so exactness across a move is impossible. A librdkafka client with an outdated broker
  list can still miss entries on a new connection, within 2 s of a listing by another client with its id.
- **Expected to fail:** `KnownListingBugsTest.suppliesAnOmittedPartitionAfterAnotherClientWithTheSameIdHasListed`.
