# Q-740: two atomic requests have a step that grows with the cluster (open)

- **Found by:** `StepCostTest`.
- **Symptom:** In process, one DeleteTopics of 170,000 partitions takes the controller thread for 0.3 to 0.5 s, so a million take 2 s or more. With 40% of 999 brokers down, a change of the default `min.insync.replicas` takes 0.7 s. Heartbeats and failovers wait for that one step, and leases end.
- **Cause:** The deletion is documented as atomic, so it is one step. One ClearElrRecord changes every partition that has an ELR when it is replayed, also on each broker.
- **Fix, not built:** Limit an atomic deletion by its partitions, which narrows a documented promise. The record is stock's, and must share a batch with the change of the minimum.
- **Test:** `StepCostTest.administration` and `StepCostTest.changesWhilePartitionsAreOffline` expect that these two steps exceed the limit.
