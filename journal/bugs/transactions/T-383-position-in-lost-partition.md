# T-383: groups skip the records of a lost partition that is added again

- **Found by:** an independent test of the lifecycle, and one of the barriers.
- **Symptom:** after a restore, a share group skipped the first 5 of 8 records of a partition that was added again. So did consumer groups, if it was added before their coordinator loaded.
- **Cause:** share coordinators kept the state of an absent partition, and [T-52](T-052-offset-of-lost-partition.md) compared offsets only with the partitions at the time of the load.
- **Fix:** both coordinators drop a record that their log has from before a recovery if its partition is absent or was added since (`LostPartitions`). A share group assigns no absent partition. See [the decision](../../decisions/coordinators/share-state-order.md).
- **Cost:** a load keeps one more small object for each live record.
- **Test:** `OffsetTopicsTest.deletesTheOffsetOfALostPartitionThatIsAddedAgainBeforeTheLoad`, `ShareStateTest.removesTheStateOfAPartitionThatARecoveryHasLost` and `ShareGroupTest.assignsNoPartitionThatARecoveryHasLost`.
