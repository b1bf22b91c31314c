# T-29: idle pattern groups keep the coordinator busy

- **Found by:** a test of bugs that were reported against other brokers.
- **Symptom:** with 500 pattern groups and 10,000 unchanging topics, other commits took 6 s.
- **Cause:** each group matched all topics every 5 s if the metadata offset had changed, which no-op records ensure.
- **Fix:** a pattern is matched against new topics only. All are matched after a load, an ACL change, a join or leave (the
  principal can differ), or over 1,000 creations.
- **Test:** `PatternRefreshTest`.
- **Cost:** none.
- **Of the same kind:** frequent ACL changes still cause a full match of each pattern every 5 s.
