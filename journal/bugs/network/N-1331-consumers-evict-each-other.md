# N-1331: clients on a saturated link closed each other's transfers (partly open)

- **Found by:** an independent test of the limits. Release 0.4.0 has it.
- **Symptom:** on a link of 1 Gbit/s at `-Xmx256m`, 20 TLS consumers of 10 MB records received nothing in 15 s, and 60 producers of such records got no acknowledgement in 70 s. The link stayed full.
- **Cause:** `TrafficMemory` took each client transfer above 100 ms for stalled, and closed the oldest first. The client reconnected and closed the next one, so none completed.
- **Fix:** the oldest active transfers are not closed, up to half of the pool. Of the others, the youngest is closed first. See [the decision](../../decisions/platform/memory-accounting.md#saturated-links).
- **Cost:** while the share is full, a request above 3/8 of it can be refused for as long as such transfers last. A client whose socket is full has one timer a second.
  A healthy producer's transfer is among the youngest, so it is closed before those of slow consumers.
- **Open:** the younger transfers are still closed, which wastes about half of the link. A single transfer above half of the share is not exempt.
- **Test:** `LargeTransferTest`.
- **Expected to fail:** `LargeTransferTest.closesNoIncompleteRequestThatStillAdvances`, and `TrafficMemoryTest.evictsNoYoungTransferOfAProducerForSlowConsumers`.
