# M-722: a healthy controller with an uncommitted tail was refused at its swap

- **Found by:** an independent test of recent fixes.
- **Symptom:** A crashed stock leader did not start as Towline, because of a config that had been deleted after its crash.
- **Cause:** The comparison of [R-48](../replication/R-048-orphaned-config-survives-swap.md) replayed both logs to the same offset, although they had diverged.
- **Fix:** Both are replayed to the end of their common prefix, by offset and epoch. That also holds for `preflight` and a combined node, and replaces the filter for uncommitted keys.
- **Cost:** One more read of the node's metadata log.
- **Test:** `OrphanedConfigSwapTest.admitsAControllerWhoseUncommittedTailSpansADeletion`.
