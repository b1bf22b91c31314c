# D-161: an unread response keeps the space of deleted segments

- **Found by:** an [independent test](../../checks/storage-0.4.0.md). 0.3.0 does not have it.
- **Symptom:** a consumer had sent a Fetch for six partitions and did not read the response. Retention deleted their segments, and 240 MB stayed allocated. A full broker therefore
  recovers later from a lower retention. Each connection holds one segment for each partition in its response, until it reads, closes or reaches `connections.max.idle.ms`.
- **Cause:** a range that awaits `sendfile` keeps its file open. Stock closes the file after `log.segment.delete.delay.ms`, which breaks the response.
- **Rejected, by reading:** closing the file from the storage's thread, since an event loop may be passing its descriptor to `sendfile`, and the number can be reused. Truncating it would
  zero pages that a socket holds.
- **Fix:** the cache of open files marks each lease of a deleted or replaced file. A response with leases checks them once a second on its event loop, and closes its connection if it has such a mark and has written nothing for 10 s.
  A fixed 10 s from the mark starved slow consumers ([R-200](../replication/R-200-slow-reader-of-compacted-log.md)). A deadline for every response was rejected: it would disconnect a paused consumer that costs nothing.
- **Test:** `VerifiedReadTest.reportsALeaseAsObsoleteOnceItsFileIsDeleted`, `ResponseBuffersTest`, `HeavyClientTest.freesDeletedSegmentsWhileFileRegionsAreUnread`.
