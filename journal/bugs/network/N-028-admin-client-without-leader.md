# N-28: an admin client that connects to the controllers during an election hangs (open)

- **Found by:** an independent test of clients. Stock controllers share it.
- **Symptom:** `kafka-features.sh --bootstrap-controller` timed out 55 s after the quorum had returned.
- **Cause:** DescribeCluster named no controller, and the Java client up to 4.4.0 then asks again only after `metadata.max.age.ms` (KAFKA-21832).
- **Why it stays open:** that answer is the true one. Naming another node would be wrong, and a disconnect, as for [N-27](N-027-describe-cluster-before-metadata.md), would keep
  tools from a controller's loggers during an outage. A delayed answer would cover only short elections. Nothing is lost.
- **Test:** `KnownAdminClientBugsTest`.
