# T-620: suspect share records starve the broker's other partitions

- **Found by:** an independent test of the fixes of [T-466](T-466-fatal-record-archives-others.md), 24d99d6c and 51b3b14e. No release has it.
- **Symptom:** after 400 records were abandoned four times, another topic on their broker delivered nothing for 98 s, against 2.9 s on release 0.4.0.
- **Cause:** partitions with suspect records always came first, and such a delivery ends its fetch. A refused lease also withheld the partitions that need none.
- **Fix:** the partitions keep their turns, and the first one that has records decides whether a fetch isolates. A fetch whose records are withheld ends no turn, or a consumer's prefetch would skip every second partition.
  A refused lease now withholds only suspect records, like an unanswered request.
- **Cost:** suspect records wait for the other partitions' turns, as in release 0.4.0. A broker whose lease is refused delivers ordinary records, as one without suspect records always did, so the open part of T-466 applies to it too.
- **Test:** `ShareIsolationTest.givesEachPartitionATurnBesideSuspectRecords`, `deliversOrdinaryRecordsWhileAnotherLeaderHasTheLease`.
