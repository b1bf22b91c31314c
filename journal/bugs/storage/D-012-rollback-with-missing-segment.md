# D-12: a rollback made a missing segment a permanent gap

**Found by:** an independent test of operations.

**Symptom:** After a rollback and a second swap, an in-sync replica served 4,010 of 5,000 records.

**Cause:** The release let stock start on a log whose gap was filled, and the next conversion forgot the loss.

**Fix:** The guard directory stays while a log lacks segments, and `towline checkpoint` fails and names it.

**Test:** `StockConversionTest.keepsStockFromStartingOnALogThatLacksASegment`.

**Cost:** Such a broker must run Towline until the partition has a leader, before it can be rolled back.
