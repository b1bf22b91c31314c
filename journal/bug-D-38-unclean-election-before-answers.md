# D-38: a requested unclean election ignores the logs while a probe is unanswered (open)

**Found by:** a review of the log comparison.

**Symptom:** An operator's unclean election took the first live replica, although another had reported a longer log. That replica keeps its committed records as a stray, unless it is stock.

**Cause:** `PartitionComparison.findLatestLog` has no result until every live replica has answered.

**Why it stays open:** No fix was built. No immediate choice is right, since the unanswered log can be the longest. A refusal needs a timeout,
because this election is also the last resort when the controller cannot reach a broker.

**Test:** `LogComparisonTest.uncleanElectionTakesNoShorterLogWhoseProbeIsUnanswered`.
