# T-78: a former coordinator omits transactions that brokers may not describe (open)

- **Found by:** a review of the fix of [T-7](T-007-deposed-coordinator-heartbeat.md), and a test on real processes.
- **Symptom:** after a move to a stock broker, the former coordinator's share of a listing lacks those transactional ids. A client that asked the successor before its election misses them, without an error.
- **Cause:** stock filters the former coordinator's query by the brokers' principal, and does not say that it did. Groups need only Describe on the cluster, which brokers must have anyway.
- **Why it is open:** a filtered answer equals a complete one. A denial of the probe's key does not show ACLs on other ids.
- **Attempt:** the former coordinator failed every listing of transactions for 60 s after a move to a stock broker. On real processes, `kafka-transactions.sh list` then took 60 s in place of 3 s, which is its whole timeout. It was not kept.
- **Second attempt:** with stock's rule, a former coordinator sends no such query. But real clients then [missed entries at moves](../../decisions/coordinators/listing-pairs.md) without any ACL.
- **Expected to fail:** `KnownStockListingBugsTest`.
