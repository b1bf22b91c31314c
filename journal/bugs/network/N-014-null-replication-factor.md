# N-14: DescribeConfigs gave null for the default replication factors

**Found by:** an independent test of third-party clients.

**How it showed:** `default.replication.factor` and the factors of the two internal topics were null unless the file set them. Tools read
them to create their own topics.

**Cause:** These settings have no fixed default, since it follows the number of brokers.

**Fix:** `ConfigDescriber` reports the value that applies now.

**Test:** `NodeDescriptionTest.describesTheDefaultsThatDependOnTheCluster`.

**Cost:** None.

**Of the same kind:** `log.retention.hours`, `log.roll.hours` and `log.roll.jitter.hours` were null, and `broker.id` was absent.
