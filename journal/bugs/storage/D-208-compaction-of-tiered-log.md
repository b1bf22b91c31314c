# D-208: Compaction of a tiered log returns a deleted key

Fixed. Stock differs: it stops serving the remote records.

**Symptom.** After the cluster default `log.cleanup.policy` became `compact`, a tiered topic that inherited it lost a local tombstone, and still served the key's remote value.

**Cause.** The controller refuses compaction among a tiered topic's own configs, but accepts that default. Compaction reads and rewrites only local segments.

**Fix.** No compaction pass starts on a log that is tiered or still has remote records. `TieredStorageTest.neverCompactsALogThatIsTieredOrHasRemoteRecords` covers both.

**Rejected.** Treating the topic as uncompacted would make a follower take the gaps of a stock leader's compaction for lost segments. A refusal by the controller would not suffice, since a stock controller accepts the default.
