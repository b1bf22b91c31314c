# R-60: a leader with lagging metadata deletes records by a former retention

- **Found by:** an independent check of client histories.
- **Symptom:** a leader's metadata Fetch responses were delayed while its heartbeats arrived. `retention.ms=-1` was acknowledged, a record was written, and all replicas deleted it.
- **Cause:** the lease and the confirmation of [D-25](bug-D-25-outdated-retention.md) say nothing about the age of the image.
- **Fix:** once records have expired, `LeaderRetention` asks the quorum for its high watermark, waits until the replicas have applied it, and then compares the policy.
- **Test:** `RetentionTest.deletesNothingByTheFormerRetentionOfLaggingMetadata` and `.compactsNothingByTheFormerPolicyOfLaggingMetadata`.
- **Cost:** a DescribeQuorum for each compaction pass, and a shared one for deletions. Both pause while the metadata lags by seconds, and on a broker whose
  principal lacks `Describe` on the cluster, which the manual already required.
- **Of the same kind:** a compaction pass makes the same check after it has selected its segments.
