# Q-181: a connected client misses the groups of a returned broker (partly open)

- **Found by:** an independent test of listings in a rolling restart. 0.3.0 and stock share it.
- **Symptom:** A librdkafka client that had read its broker list while a broker was down listed that broker's groups for 60 s after its return. It then listed none of them, without an error, until its next Metadata request.
- **Cause:** librdkafka and kafka-python send a listing to the brokers that they know, and refresh them every 5 minutes. The former coordinators supply a returned broker's entries for 60 s ([T-22](../transactions/T-022-inexact-listings.md)).
- **Fix:** The broker that sent the outdated list [forwards the listing](../../decisions/coordinators/listing-forwarding.md). That page has the measurements and the failed attempts.
- **Tests:** `GroupReadTest.forwardsAListingToABrokerThatItsConnectionsBrokerListLacks` and `ListingSourcesTest`.
- **Open: the connection that carried the list is closed.** kafka-python closes its bootstrap connection, and a broker can restart. No broker then knows that list.
  kafka-python's other connections send no software name, and forwarding without one gave kafkajs duplicates. librdkafka refreshes when it reconnects, so by reading it misses entries once.
- **Open: another client with the same id lists at the same time.** The coordinator gets the same requests as when one client asks it and the forwarding broker, so no answer is right for both.
- **Open: a late request.** A forward that is over 2 s late is [dropped only for a client id with one connection](../../decisions/coordinators/listing-forwarding.md#late-forwards) that has asked the coordinator itself. Other late requests give duplicates.
- **Open: the returned broker runs 0.3.0.** It takes a forward for a query, so 18 groups had up to 18 duplicates for 60 s. The client then misses its groups, as in that release. Only an upgrade changes its answer.
- **Workaround:** Send a Metadata request before a listing, and use distinct client ids.
- **Expected to fail:** `KnownListingBugsTest.admitsAForwardedListingIfAnotherClientWithTheSameIdHasJustListed`, the listing on new connections in that test of `GroupReadTest`, and the last one of `GroupReadTest.answersALateForwardOnlyIfAnotherClientMayHaveSentTheDirectRequest`.
