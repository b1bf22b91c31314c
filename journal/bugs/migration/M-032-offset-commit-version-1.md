# M-32: Sarama's commits failed silently after a swap from 3.9

**Found by:** an independent test of clients.

**Symptom:** A Sarama 1.22.1 group kept reading, but its offsets stayed where they were at the swap, so a restart read everything again.

**Cause:** It sends OffsetCommit version 1 without negotiation. Kafka 4.0 removed that version, Towline closed the connection as 4.0 does, and
Sarama reports that only on request.

**Fix:** A broker serves that version without advertising it. It ignores the commit timestamp, so retention counts from the request.

**Test:** `EnvelopeTest.servesVersion1OfOffsetCommitWithoutAnEnvelope`.

**Cost:** One more deliberate difference from 4.4.0.

**Of the same kind, and open:** The other removed versions still close the connection. Their requests fail visibly, and those of Produce and Fetch need
record formats that Towline lacks. For a 3.9 broker, `preflight` lists them and names stock's metric that counts them.
`KnownSwapBugsTest.successorOfA39BrokerServesVersion0OfListOffsets`.
