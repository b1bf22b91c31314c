# R-60: a leader with lagging metadata deletes records by a former retention

- **Found by:** an independent check of client histories.
- **Symptom:** a leader's metadata Fetch responses were delayed while its heartbeats arrived. `retention.ms=-1` was acknowledged, a record was written, and all replicas deleted it.
- **Cause:** the lease and the confirmation of [D-25](../storage/D-025-outdated-retention.md) say nothing about the age of the image.
- **Fix:** once records have expired, `LeaderRetention` asks the quorum for its high watermark, waits until the replicas have applied it, and then compares the policy.
- **Test:** `RetentionTest.deletesNothingByTheFormerRetentionOfLaggingMetadata` and `.compactsNothingByTheFormerPolicyOfLaggingMetadata`.
- **Cost:** a DescribeQuorum for each round of compaction, and a shared one for deletions. Both pause while the metadata lags by seconds.
  A segment that was appended to during a round waits for the next (`log.cleaner.backoff.ms`).
- **Of the same kind:** compaction makes the same check, and selects only records that precede it.

## Regressions of the first fix

An independent test of the fix found three.

- Retention and compaction stopped on a broker whose principal lacks `Describe` on the cluster, which 0.2.0 did not need for them. A denied query now
  counts as a passed check, so only the lease applies. Test: `ForwarderTest.confirmsMetadataAfterAFailedQueryOnlyIfAclsDenyIt`.
- Under a stock 3.9.1 controller each pass waited for the next NoOpRecord, which limited a store to two logs a second. The passes of a round now share one
  check (`SharedPolicyCheck`). Test: `CompactorTest.checksThePolicyOncePerRoundAndCompactsNoLaterRecord`.
- The wait widened the race of [D-74](../storage/D-074-compaction-without-a-directory.md).

## Without Describe

Passing a denied query left the original bug for such a principal. Failing it would stop retention after a swap, since stock's brokers do not need `Describe`.
`HighWatermarkQuery` now repeats a denied query as a Fetch of the metadata log with replica id -1. That needs only `ClusterAction`, returns the high
watermark, and changes no observer's record. A check that still cannot complete fails. Tests: `ForwarderTest.confirmsNoLaggingMetadataWithoutDescribeOnTheCluster`
and `.confirmsNoMetadataAfterAFailedQuery`, which replaces the test of the first regression.
