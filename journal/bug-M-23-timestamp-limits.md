# M-23: swapping a 3.9.1 broker silently changed which timestamps are accepted

**Found by:** an independent test of the operator's procedures.

**How it showed:** After the swap, a record two hours ahead got INVALID_TIMESTAMP, and a topic's `message.timestamp.difference.max.ms` was
no longer enforced.

**Cause:** Towline follows Kafka 4.0, which removed that key and limits future timestamps to an hour by default.

**Fix:** For a 3.9 broker, `preflight` fails while a limit depends on the removed key, and warns of the new default. Applying the key
instead would make the swap of a 4.x broker, which ignores a stored one, refuse records.

The first start as Towline makes the same check, and exits before it converts anything.

**Test:** `TimestampChecksTest`.

**Cost:** An operator who skips `preflight` finds that broker stopped, and sets the keys or starts stock again.

**Still open:** Without `log.message.timestamp.after.max.ms`, a record over an hour ahead gets INVALID_TIMESTAMP after the swap, as after stock's
upgrade to 4.0. The first start logs that warning. Nothing is stored or acknowledged wrongly. A default by `metadata.version` would lift the limit
of a 4.x broker whose cluster has an older level, and a refusal would stop every 3.9 broker with an unchanged file.
`KnownStorageBugsTest.successorOfA39BrokerAcceptsATimestampTwoHoursAhead`.
