# T-55: a replica forgot the epochs of a deleted marker (partly open)

- **Found by:** an independent test of histories.
- **Symptom:** a cut-off coordinator kept retrying a commit marker that its successor had written. DeleteRecords or retention removed that one, and the partition's leader crashed or was copied again.
  The retry then committed the producer's next transaction: `abortTransaction()` succeeded, and `read_committed` returned its record. It was shown at `transaction.version` 1.
- **Cause:** the producer state at the start offset omitted the coordinator epochs. It also omitted each producer without a cached batch before that offset, and so a producer epoch that a marker had raised.
- **Fix:** that state keeps both. The new row -7 has the coordinator epochs whose markers are gone, also after a truncation. Earlier releases ignore it.
- **Test:** `ProducerStateTest.keepsTheEpochsOfDeletedMarkers`. On real processes, the case passes with a crash, a clean stop and retention.
- **Cost:** 24 bytes of saved state for each transactional producer and partition, and a row for each that has only a marker.
- **Of the same kind:** a replica that starts from a stock or 0.2.0 leader after that deletion learns no coordinator epoch. So a coordinator now confirms its leadership before each retry of a marker
  (`TransactionCoordinatorTest.retriesAMarkerOnlyWithConfirmedLeadership`). On real processes, a copy from a stock leader showed the bug before and not afterwards.
  A retry costs a round trip to the coordinator's followers, and waits while neither they nor the controller confirm it. An independent test showed that stall for over 20 s.
  It is kept, because a cut-off coordinator sees the same silence. Expected to fail: `TransactionCoordinatorTest.retriesAMarkerInAQuorumOutageWithAnAbsentFollower`.
  Two ways to retry without the confirmation were examined and not built, because each admits a wrong outcome again. A leader whose epoch is unchanged since the coordinator's last confirmation has seen any successor's marker,
  but forgets it when that producer's state expires or is evicted. A marker of `transaction.version` 2 is fenced by its producer epoch, but not by stock 4.0, and a cut-off coordinator cannot tell from its image what the leader runs now.
- **Second fix:** a copy from stock takes the coordinator epochs from DescribeProducers, and merges the [state of the other Towline replicas](../../decisions/replication/incomplete-producer-state.md) (`ProducerStateTransferTest.fencesADeposedCoordinator`).
- **Open, without a fix:** no Towline member of the ISR has seen the marker, and stock denies DescribeProducers or has itself forgotten the producer. The copy then accepts the retry of a deposed stock coordinator,
  and a marker whose coordinator stalled before the send, as a stock replica does. It sees the same log and request as for that producer's first marker, which it must accept.
  A marker has no transactional id, so the metadata does not show its coordinator's epoch either.
  Expected to fail: `KnownCompatibilityBugsTest.fencesADeposedCoordinatorAfterACopyWithoutProducerState`.
