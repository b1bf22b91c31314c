# T-364: one streams member ends one broker after another

- **Found by:** an independent test of the coordinators' budgets.
- **Symptom:** a topology of 2,000 subtopologies on a topic of 9,000 partitions ended its coordinator at 512 MiB, and its retry ended the next.
- **Cause:** the group listed its 18 million tasks, and reserved their memory afterwards.
- **Fix:** it counts the tasks, reserves, and then lists them.
- **Cost:** none.
- **Test:** `GroupMemoryTest.refusesTheTasksOfAStreamsTopologyBeforeItAllocatesThem`.
