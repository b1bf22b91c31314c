# Q-741: six more steps of the controller grew with the cluster

- **Found by:** `StepCostTest`, and a reading of every handler and task.
- **Symptom:** Heartbeats waited for work in proportion to all partitions. At 180,000 partitions the longest step took 0.3 to 0.5 s. [The decision](../../decisions/controller/bounded-steps.md) has each one's work.
- **Cause:** Scans of all matching partitions in one step: a topic's minimum ISR, the activation beside stock brokers, ElectLeaders and ListPartitionReassignments for all partitions, and unfencing. A poll also counted only records, so it classified up to 256 large AlterPartition requests at once.
- **Fix:** Each visits one topic, or continues from a cursor. A poll counts visits, and runs a failover step even while heartbeats queue.
- **Cost:** With over 1,000 leaderless partitions, elections follow an unfencing in further steps. A new controller keeps its first image for one pass if it has stock brokers.
- **Test:** `StepCostTest` and `ControllerEngineTest.runsAFailoverStepWhileUrgentOperationsQueue`.
