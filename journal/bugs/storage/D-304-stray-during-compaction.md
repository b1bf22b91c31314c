# D-304: a stray during a compaction ended the broker

- **Found by:** an independent test of repairs.
- **Symptom:** a broker that learned of a topic's deletion from a snapshot failed its directory, and exited with status 70.
- **Cause:** the log's directory was renamed under a running pass, whose own rename then failed.
- **Fix:** a pass and a repair hold the log's rewrite lock throughout. The rename cancels them and takes that lock.
- **Cost:** the rename can wait for one read from a peer, which takes at most 5 s.
- **Test:** `CompactorTest.endsAPassBeforeItsLogBecomesAStray`.
