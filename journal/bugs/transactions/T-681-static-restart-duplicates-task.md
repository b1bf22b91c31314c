# T-681: a static instance runs a task as active and as standby after its restart

- **Found by:** an independent test of streams groups.
- **Symptom:** an instance with two threads and one standby replica restarts with a new process id, and has both copies of two tasks (2 of 2 runs). No wrong result was seen. Stock shares it, and dynamic members pass.
- **Cause:** after the first thread has rejoined, the group seems to have two processes, so that thread gets standbys of the other's tasks. The second thread keeps its active tasks when it rejoins (`StreamsGroups.updateMember`).
- **Fix:** the rule of one copy in each process now applies to the tasks that a member holds too, not only to those that it gains (`HeldTasks.reconcile`). The second thread gets its tasks once the first has closed their standby copies.
- **Cost:** those tasks start one or two heartbeats later.
- **Test:** `StreamsGroupTest.runsNoTaskTwiceInAStaticInstanceThatRestartsWithAnotherProcessId`.
