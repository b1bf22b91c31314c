# T-6: a re-created topic inherits offsets

- **Found by:** independent tests of the coordinators and of client histories.
- **Symptom:** a group skipped the first records of a re-created topic, after a swap from stock 4.0 or 3.9, after a move of the coordinator
  to stock, or after a commit with a retention time.
- **Cause:** a deletion only hid the offsets, by their topic id. Stock does not compare that id, and older stock and records with an expiry
  time have none.
- **Fix:** `OffsetTopics` writes tombstones at the deletion, also for pending offsets. A load does so for unknown ids once its image has
  caught up, and rewrites offsets without an id. A record with an expiry time
  is followed by the id. Storing that time as a shifted commit time was tried, and lost offsets after a change of the default or a move to stock.
- **Test:** `OffsetTopicsTest`, `TransactionalOffsetsTest.deletesThePendingOffsetOfADeletedTopic`.
- **Cost:** one rewrite of the offsets without an id. Format: those 16 trailing bytes, which stock ignores.
- **Of the same kind:** a commit that races with the deletion is refused. An offset that stock stored without an id, and whose topic was
  re-created before any Towline coordinator loaded it, cannot be told from a current one: the log and the image are the same as after a
  commit to the new topic, and the image has no creation time. Likewise, a stock coordinator that takes over between a deletion and its
  tombstones serves the offset. An all-stock cluster has both windows.
- **Expected to fail:** `KnownCoordinatorBugsTest.dropsAnOffsetWithoutATopicIdWhoseTopicWasRecreatedBeforeTheLoad` and
  `KnownStockCoordinatorBugsTest.dropsAnOffsetWhoseTopicWasRecreatedBeforeTheStockCoordinatorLoadedIt`.
