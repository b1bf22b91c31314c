# M-11: a deleted group returns on stock 4.0

- **Found by:** an independent test of earlier leads.
- **Symptom:** a KIP-848 group that stock 4.0.2 created and Towline deleted was listed again by stock after a compaction.
- **Cause:** Towline wrote no tombstone for the record of type 4, which it does not read.
- **Fix:** deleting a group writes that tombstone before the one of the group's epoch.
- **Test:** `StockRecordsTest.deletesThePartitionMetadataOfAGroupBeforeItsEpoch`.
- **Cost:** none.
- **Of the same kind:** Towline deletes every other record type of a consumer group.
