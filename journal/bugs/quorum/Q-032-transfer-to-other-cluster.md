# Q-32: `quorum transfer` can reach another cluster's voter

- **Found by:** a check of the leads from an independent test of the quorum.
- **Symptom:** From reading only. Under a stock leader, the node at the target's address would adopt a foreign epoch.
- **Cause:** The tool knows no cluster id, and sent EndQuorumEpoch to that address unchecked.
- **Fix:** The target must first name the same leader and epoch.
- **Test:** `OperatorCommandsTest.transferFromAStockLeaderSparesAnotherClusterAtTheTargetsAddress`.
- **Cost:** One more request.
