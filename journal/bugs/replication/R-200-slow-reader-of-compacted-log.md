# R-200: a slow consumer of a compacted topic never advanced (fixed)

- **Found by:** an [independent test](../../checks/data-0.4.0.md). It was never released.
- **Symptom:** librdkafka with default settings read 12 partitions over a link of 600 KB/s, so a response took 20 s. Once compaction had begun, the broker closed the connection during every response,
  and the consumer received nothing for the remaining 70 s, in 2 of 2 runs. It used 90% of the link without compaction, on 0.3.0, on stock 4.4.0 and with the fix.
- **Cause:** the fix of [D-161](../storage/D-161-unread-response-holds-deleted-segment.md) closed a connection 10 s after any segment of its response was replaced, also while it was reading. A client discards a partial response.
- **Fix:** the 10 s count only while the connection's socket accepts no byte.
- **Rejected:** stock's fixed 60 s. A stalled consumer would keep the space of a full disk six times as long.
- **Limits:** a client that keeps reading holds the deleted segments until its response ends or its own request timeout does.
- **Test:** `ResponseBuffersTest.keepsAConnectionWithADeletedFileUntilItStopsReading`.
