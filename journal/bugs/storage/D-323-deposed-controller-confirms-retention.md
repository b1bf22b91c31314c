# D-323: a deposed stock controller confirmed an outdated retention

- **Found by:** an independent test of barriers.
- **Symptom:** a broker was cut off together with the former stock leader of the quorum. `retention.ms=-1` and then a record were acknowledged, and retention deleted the record.
- **Cause:** stock answers DescribeQuorum from its own state. The Fetch that replaces it without `Describe` is unconfirmed on every controller.
- **Fix:** unless every controller runs 0.4.0 or later, `MetadataConfirmer` commits a producer id block before the query. Retention and compaction use it. So do the coordinators before they drop the offsets, share state or markers of a topic that they do not know, which had the same exposure.
- **Cost:** one metadata record and 1,000 producer ids for each round of such checks under those controllers.
- **Test:** `ForwarderTest.confirmsMetadataUnderAStockControllerOnlyAfterACommit`.
