# Q-181: a connected librdkafka client misses the groups of a returned broker

- **Found by:** an independent test of listings in a rolling restart. 0.3.0 and stock share it.
- **Symptom:** A client that had read its broker list while a broker was down listed that broker's groups for 60 s after its return. It then listed none of them, without an error, until its next Metadata request.
- **Cause:** librdkafka sends a listing to the brokers that it knows, and an admin client refreshes them every 5 minutes. The former coordinators supply a returned broker's entries for 60 s ([T-22](../transactions/T-022-inexact-listings.md)).
- **Why no rule serves every client:** A former coordinator cannot tell this client from one that also asks the returned broker, so supplying the entries for 5 minutes gives others duplicates for as long.
- **Tried, and not kept:** a [claim](../../decisions/coordinators/listing-claims.md) of 5 minutes for every client id, by always using `MAX_DURATION_MS` in `ListingClaims.findClaimant`. In one run of each case on real processes,
  the client then listed the group after a single restart. After a rolling restart it still missed groups in 24 of 24 listings, since a broker that has just returned sends no claim.
  By reading, it would also withhold the entries from a client that asks only the returned broker for 5 minutes in place of one.
- **Workaround:** Send a Metadata request before a listing, or lower `topic.metadata.refresh.interval.ms` to below 60 s.
- **Expected to fail:** `KnownListingBugsTest.suppliesAClientWhoseBrokerListIsOlderThanTheOverlapPeriod`.
