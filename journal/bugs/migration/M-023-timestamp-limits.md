# M-23: swapping a 3.9.1 broker silently changed which timestamps are accepted

**Found by:** an independent test of the operator's procedures.

**How it showed:** After the swap, a record two hours ahead got INVALID_TIMESTAMP, and a topic's `message.timestamp.difference.max.ms` was
no longer enforced.

**Cause:** Towline follows Kafka 4.0, which removed that key and limits future timestamps to an hour by default.

**Fix:** The successor of a 3.9 broker keeps that release's default for future timestamps, which is no limit. A file in its log directories
records that, until a swap from a 4.x broker. A default by `metadata.version` instead would lift the limit of a 4.x broker whose cluster has an older level.

While a limit of a 3.9 broker depends on the removed key, `preflight` fails, and the first start as Towline exits before it converts anything.
Applying the key instead would make the swap of a 4.x broker, which ignores a stored one, refuse records.

**Test:** `TimestampLimitTest`, `InheritedTimestampLimitTest` and `TimestampChecksTest`.

**Cost:** An operator who skips `preflight` finds that broker stopped, and sets the keys or starts stock again. DescribeConfigs reports the inherited default
as a value of the broker's file.

**Of the same kind:** A broker with new directories, or one that an earlier release converted, has the default of 4.0. `preflight` advises setting the key on all brokers.
No default is right for it. Once the last stock broker is gone, the metadata of a former 3.9 cluster equals that of a 4.x cluster at an older `metadata.version`, and
the two need opposite limits. A new stock 4.x broker refuses the same records.
`KnownSwapBugsTest.newBrokerOfA39ClusterAcceptsATimestampTwoHoursAhead` is expected to fail.
