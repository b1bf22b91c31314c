# Q-181: a connected client misses the groups of a returned broker (partly open)

- **Found by:** an independent test of listings in a rolling restart. 0.3.0 and stock share it.
- **Symptom:** A librdkafka client that had read its broker list while a broker was down listed that broker's groups for 60 s after its return. It then listed none of them, without an error, until its next Metadata request.
- **Cause:** librdkafka and kafka-python send a listing to the brokers that they know, and refresh them every 5 minutes. The former coordinators supply a returned broker's entries for 60 s ([T-22](../transactions/T-022-inexact-listings.md)).
- **Fix:** The broker that sent the outdated list [forwards the listing](../../decisions/coordinators/listing-forwarding.md). That page has the measurements and the failed attempts.
- **Tests:** `GroupReadTest.forwardsAListingToABrokerThatItsConnectionsBrokerListLacks` and `GroupReadTest.forwardsAListingAlthoughAnotherClientWithItsIdHasAskedTheCoordinator`.
- **Open: the connection that carried the list is closed.** kafka-python closes its bootstrap connection, and a broker can restart. No broker then knows that list.
  kafka-python's other connections send no software name, and forwarding without one gave kafkajs duplicates. librdkafka refreshes when it reconnects, so by reading it misses entries once.
- **Open: duplicates.** The coordinator gets the same requests from two clients with one id as from one client that asks it and the forwarding broker, so no answer is right for both.
  It [answers every forward](../../decisions/coordinators/listing-overlap.md). A client that has refreshed its list elsewhere therefore gets duplicates until that connection's list is 10 minutes old.
- **Workaround:** Send a Metadata request before a listing.
- **Expected to fail:** one marked assertion in each of those tests.
