# M-31: a copy from a stock leader did not learn where a compacted epoch starts

**Found by:** a review of the fix of [D-8](../storage/D-008-conversion-forgets-epochs.md).

**Symptom:** In the simulator, a former leader kept an uncommitted record and rejoined the ISR.

**Cause:** Stock's compaction removes an epoch's first batches, and Fetch carries no other trace of them. The copy took the gap for the end of the
previous epoch. As leader, it missed a replica that diverged there.

**Fix:** If the epoch changes across a gap, the follower asks its stock leader with OffsetForLeaderEpoch, and adds an empty batch where each epoch
starts, as a conversion does. Giving the gap to the later epoch instead would report truncations to consumers that never happened.

**Test:** `StockLeaderEpochsTest`.

**Cost:** One round trip for each such epoch, during which that leader's other partitions are not fetched.

**Found by an independent test of operations:** Stock repeats any epoch below its first one, so the search counted down one epoch for each round trip: 32 million
after `quorum recover`, while nothing else was fetched from that leader. It now ends when an offset repeats (`EpochStartSearchTest`).

**Of the same kind:** A log that has already forgotten the start cannot tell: a stock follower's copy across such a gap, and a log that release
0.1.0 compacted or 0.2.0 converted or copied. A follower that meets a gap after its end [copies the log again](M-009-stock-follower-misses-tombstone.md),
so only one that ends exactly with the gap was missed. The leader of a compacted partition now reads the batch before the offset of a follower that is at the end of
its epoch and not electable. If that is compacted, the follower truncates its last batch, meets the gap and copies the log again. A Towline follower requests this
check by sending its high watermark, and only if its last record is above it. That costs one read, and a new copy even if the follower had not diverged.
`StockLeaderEpochsTest.detectsADivergenceInsideAGapWithoutTheStartOfItsEpoch` and `StockFollowerTest.truncatesAFollowerThatEndsWithAGapBeforeAnEpoch`.

A stock leader has no such check, which real stock 4.4.0 showed with a Towline follower. That follower now makes it itself, under the same conditions: it first fetches its own
last offset (`LastRecordCheck`, `StockLeaderEpochsTest.detectsADivergenceInsideAGapOfAStockLeader`). That costs one more round trip, and the same new copy.

A leader or follower of a release before 0.3.0, and a stock follower of a stock leader, still have no check. No node of this release is the follower there, except under such a leader,
from which no rolling upgrade is supported. So none can make the check.
That is open: `StockLeaderEpochsTest.detectsADivergenceInsideAGapWithoutTheCheckOfTheLastRecord` is expected to fail.

**Found by an independent test of that check:** it needs record bytes, which a throttled stock leader withholds. An empty response counted as a failure, so the partition backed off and missed
the periods below the rate. On real stock 4.4.0, 20 complete replicas took 32 to 56 s to rejoin the ISR, and 0.6 s before the check existed. The partition now stays in the fetch session
(`StockLeaderEpochsTest.repeatsTheCheckWithoutABackoffWhileAStockLeaderIsThrottled`), and two runs took 20 and 22 s. The check is kept, since a diverged replica in the ISR is worse.

A throttled response whose high watermark is at most the checked offset equals that of a log which ends there, so the check passed. Now no empty response passes it. After the first, the follower fetches beyond
every offset, which stock answers with the end of the epoch, throttled or not. If that covers the checked record, the follower waits for records
(`StockLeaderEpochsTest.detectsADivergenceOfAThrottledStockLeaderWithAnOutdatedHighWatermark`). A fetch with replica id -2 could not do that: stock limits it to the high watermark.

After the first empty response, the follower also reads that batch with replica id -3, which stock neither throttles nor limits to the high watermark (`UnthrottledReads`,
`StockLeaderEpochsTest.needsNoThrottledRecordsIfItHasTheWholeLogOfAStockLeader` and `.detectsADivergenceWithoutTheRecordsOfAThrottledStockLeader`). That costs one request for each such partition.
It needs `Read` on the topic. Without that, the leader logs one denial and the follower waits as before.
Expected to fail: `StockLeaderEpochsTest.needsNoThrottledRecordsWithoutReadPermission`.
