# R-602: The preferred election fails in a healthy mixed cluster

- **Found by:** an independent test of the [handover rule](../../decisions/controller/leader-handover.md), which caused it. No release has it.
- **Symptom:** `kafka-leader-election.sh --all-topic-partitions` exited with 1, with PREFERRED_LEADER_NOT_AVAILABLE for partitions of `__transaction_state`.
- **Cause:** The ranking keeps a Towline coordinator in place of a stock first replica, and the handler took the unchanged leader for a failure.
- **Fix:** Such a partition needs no election. It gets ELECTION_NOT_NEEDED, and a request for all partitions omits it.
- **Cost:** None.
- **Test:** `CoordinatorRankingTest.creationAndPreferredElectionsSkipAStockBroker`
