# T-681: a static instance runs a task as active and as standby after its restart (open)

- **Found by:** an independent test of streams groups.
- **Symptom:** an instance with two threads and one standby replica restarts with a new process id, and has both copies of two tasks (2 of 2 runs). No wrong result was seen. Stock shares it, and dynamic members pass.
- **Cause:** after the first thread has rejoined, the group seems to have two processes, so that thread gets standbys of the other's tasks. The second thread keeps its active tasks when it rejoins (`StreamsGroups.updateMember`).
- **Left to try:** assign no new standby while a static member is absent, or withhold a task that the member's new process holds. No fix has been attempted.
- **Expected to fail:** `StreamsGroupTest.runsNoTaskTwiceInAStaticInstanceThatRestartsWithAnotherProcessId`.
