# M-1: An incomplete copy is elected from an ELR that stock left

- **Found by:** an independent test of mixed clusters
- **Symptom:** Stock left a removed replica in the ELR. Towline added it again, elected it during the copy, and 2 of 20 records remained.
- **Cause:** `PartitionChange` filtered the ELR by the new replica list only.
- **Fix:** A member stays only if it was already a replica, and the partition was below its minimum ISR. The last known leader must also
  have been a replica.
- **Test:** `ReassignmentTest.formerReplicaInAnInheritedElrIsNotElectedOnceItIsAddedAgain`
- **Cost:** None.
