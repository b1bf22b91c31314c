# R-48: An orphaned topic config survives a broker's swap

- **Found by:** an independent test of the operator's procedures
- **Symptom:** A topic was re-created while a stock broker had its predecessor's `retention.ms`. After the swap only that broker had the value, no
  request deleted it, and as the leader it deleted unexpired records.
- **Cause:** [R-43](R-043-orphaned-topic-configs.md) drops such configs at the TopicRecord, but stock's snapshot already had the topic.
- **Fix:** Before its conversion, a broker compares its topic configs with the quorum's. If it has a key that the quorum lacks, it [renames its metadata log to a stray](R-055-swap-deletes-metadata-copy.md) and
  copies it again. That also works beside stock controllers.
- **Test:** `OrphanedConfigSwapTest`
- **Cost:** The first start reads the metadata from the quorum, or waits 5 s for a leader. A key that is deleted during a broker's swap causes that copy too.
- **Open:** Without a quorum the broker starts on its own copy, since a refusal would block the swap of a stopped cluster. A voter cannot discard its log,
  and of two voters that differ, either may be right (R-43). Expected to fail: the test of R-43.
