# M-23: swapping a 3.9.1 broker silently changed which timestamps are accepted

**Found by:** an independent test of the operator's procedures.

**How it showed:** After the swap, a record two hours ahead got INVALID_TIMESTAMP, and a topic's `message.timestamp.difference.max.ms` was
no longer enforced.

**Cause:** Towline follows Kafka 4.0, which removed that key and limits future timestamps to an hour by default.

**Fix:** For a 3.9 broker, `preflight` fails while a limit depends on the removed key, and warns of the new default. Applying the key
instead would make the swap of a 4.x broker, which ignores a stored one, refuse records.

**Test:** `TimestampChecksTest`.

**Cost:** None.

**Of the same kind:** The limits still change for an operator who skips `preflight`, as in stock's upgrade to 4.0.
