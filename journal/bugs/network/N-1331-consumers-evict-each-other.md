# N-1331: clients on a saturated link closed each other's transfers (fixed)

- **Found by:** an independent test of the limits. Release 0.4.0 has it.
- **Symptom:** on a link of 1 Gbit/s at `-Xmx256m`, 20 TLS consumers of 10 MB records received nothing in 15 s, and 60 producers of such records got no acknowledgement in 70 s. The link stayed full.
- **Cause:** `TrafficMemory` took each client transfer above 100 ms for stalled, and closed the oldest first. The client reconnected and closed the next one, so none completed.
- **Fix:** a consumer's Fetch gets an empty response for up to 5 s instead of closing an active transfer. A request that must close one closes the youngest. See [the decision](../../decisions/platform/memory-accounting.md#saturated-links).
- **Cost:** while slow readers fill the share, a new consumer waits 5 s for its first response above 64 KiB, and one that needs over 100 ms for a response can wait that long for each.
  A Fetch makes one more reservation for each partition with cached records. A client whose socket is full has one timer a second.
  Producers still close each other's younger requests, which wasted about half of the link in this case.
- **Test:** `LargeTransferTest` and `LargeBatchTest.sendsAConsumerADelayedEmptyResponseWhileItsRecordsLackMemory`.
