# N-5: long client ids exhausted the heap through quota accounts

**Found by:** an independent test of security, settings and memory bounds.

**How it showed:** Under a default client id quota, 8,100 ApiVersions requests with distinct ids of 32 KB ended a broker, without a login.
Denied CreateTopics requests did the same to a controller.

**Cause:** Accounts kept the whole client id, and only their number was bounded, whatever the heap.

**Fix:** `ClientQuota` replaces the part of a name beyond 256 characters by a digest, for brokers and controllers alike. The number of a
broker's accounts follows its heap.

**Test:** `QuotaTrackerTest`.

**Cost:** Below 3 GiB of heap, fewer than 200,000 clients have their own account.

**Of the same kind:** Each connection cached its client id, and the timer of a long throttle kept its closed connection.
