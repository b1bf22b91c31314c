# D-209: A leader change deletes records after tiered storage is turned off

Found by an independent test of tiered storage. An all-stock cluster of 4.4.0 loses the same records, although its new leader still lists the former start offset.

**Symptom.** A topic with `retention.ms=-1` left tiered storage with `remote.log.delete.on.disable=true`. Its leader served offset 0. After that broker stopped, the log started at offset 3 on the in-sync follower.

**Cause.** The log then starts at the leader's first local record, and all objects are deleted. Each replica applies the local retention itself, so a follower's local records can start later.
The records between have one copy while both replicas are in sync. They had passed the local retention on the follower.

**Fix.** Before it deletes the objects, the leader asks every replica for its first local offset, with the ListOffsets that stock answers in any role (replica id -2). It raises the log's start to the greatest,
and deletes once every electable replica starts there. So the start moves as part of turning tiering off, and no later election moves it.
Stock lists its log start offset there once tiering is off, so the first attempt still lost the records with a stock follower. A bisection with Fetch requests now finds its first local offset.
Under a stock leader, stock decides, and a leader change can still raise the start.

**Cost.** If the leader has local records that the store has too, the objects stay while any replica is offline or runs release 0.4.0.

**Test:** `TieredStorageTest.deletesNoObjectOnDisableUntilAllReplicasStartAtOneOffset`, `StockLeaderRepairTest.startsAtAStockFollowersFirstLocalRecordOnceTieringIsOff`.
