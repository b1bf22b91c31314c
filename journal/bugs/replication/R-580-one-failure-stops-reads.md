# R-580: one failure stopped all reads

- **Found by:** an independent test of the fix of [R-202](R-202-deposed-leader-serves-deleted-records.md), which caused it.
- **Symptom:** a node that was a follower and the only voter was killed. The leader and its other follower ran, and served 0 of 10 committed records in 25 s.
- **Cause:** the [read lease](../../decisions/replication/read-lease.md) needed every possible successor or the quorum.
- **Fix:** all followers but one also renew it. A successor's DeleteRecords outwaits the lease from each follower's first fetch, since that follower may have renewed it.
- **Cost:** in such an outage, a partition's first Fetch waits for 2 s. Part of R-202 is open again.
- **Test:** `ReadLeaseTest.leaderServesRecordsWithoutTheQuorumAndOneFollower`, `.deletionOutwaitsTheLeaseThatALaggingFollowerHasRenewed`.

## A successor that deletes alone

- **Symptom:** a deposed leader that was cut off from the quorum and one follower served records that this follower had deleted under a minimum ISR of 1.
- **Cause:** the lease relied on the minimum ISR that the former leader knew, and made an exception for a follower that the quorum may depend on.
- **Fix:** a successor acknowledges no deletion while all other replicas may still follow a former leader: none has fetched since the election, and each is fenced without a shutdown.
  With two replicas, the lease needs the quorum or the follower unless that is a required voter, so only such a successor waits.
- **Cost:** DeleteRecords takes effect but times out on such a successor, until a follower returns or is unregistered. A leader of two replicas serves nothing without both the quorum and its follower.
- **Test:** `ReadLeaseTest.soleSuccessorCompletesNoDeletionUntilAFollowerHasLeftTheFormerLeader` and `.formerLeaderOfTwoReplicasServesNoDeletedRecord`.

**Open:** the replicas change during the cut, or the controllers do for a partition of two replicas. The former leader receives the same messages as after that follower's failure, when it must serve, so only the successor could wait.
But a reassignment erases the former replicas from the metadata, and a new or restarted replica cannot know them. The only rule that needs no such history refuses every DeleteRecords while any two brokers are fenced, which in a large cluster is often.
Expected to fail: `ReadLeaseTest.formerLeaderWithAFollowerServesNoDeletedRecordAfterAReassignment`.

## DeleteRecords timed out after clean stops

- **Found by:** [an independent test](../../checks/repair-and-deletion-fixes.md) of the fix above, which caused it.
- **Symptom:** both followers were stopped with SIGTERM, and the leader was restarted. DeleteRecords timed out until a follower returned. Release 0.4.0 succeeds.
- **Cause:** a restarted leader took itself for a successor. Like stock, the controller fences a stopping broker without leaderships with the record of a failure, so its followers seemed cut off.
- **Fix:** a leader is a successor only if another broker may have led since its own last epoch. An epoch without a leader does not count, and after a restart the log's `MatchedEpoch` supplies that epoch.
- **Test:** `ReadLeaseTest.restartedSoleLeaderCompletesADeletionUnlessAnotherBrokerMayHaveLed`.
- **Expected to fail,** for a new leader whose followers have all failed: `ReadLeaseTest.newLeaderCompletesADeletionAfterAllItsFollowersHaveFailed`.
- **Rejected by reading:** marking every clean stop with `inControlledShutdown`. The records would differ from stock's, and it would not help under stock controllers.

## A successor that restarts

- **Symptom:** after the fix above, a sole successor that restarted during the cut acknowledged deletions again, as on stock and in 0.4.0.
- **Cause:** nothing stored whether a follower had fetched since its election.
- **Fix:** `MatchedEpoch` stores that flag, in the entry that each election already writes. No commit waits for the entry that clears it, since an outdated flag only makes DeleteRecords wait.
- **Cost:** one more entry of 8 bytes in the write-ahead log for each election of another broker.
- **Test:** `ReadLeaseTest.restartedSoleSuccessorCompletesNoDeletionThatItsFormerLeaderWouldServe`, after a shutdown and after a power loss.

## Why the reassignment stays open

Take a former leader L with its follower F, and a sole replica S that a reassignment has added since. L receives the same messages as when the quorum and its other follower have failed.
S has the same metadata and the same log as when L and F had never been replicas, or have stopped: stock's records keep no former replicas. So one of three things must give:

| Choice | Cost |
|---|---|
| L serves nothing without the quorum and one follower | Committed records are unreadable after two failures, where stock serves them |
| S deletes nothing while any two brokers are fenced | Kafka Streams' deletions fail throughout a rack's outage or restart |
| L serves the deleted records | The present behavior, and stock's |

A list of former replicas that each leader stores and passes to its followers would close it among Towline brokers. It needs a new stored and wire format, and blocks DeleteRecords after the
usual repair, a reassignment away from two dead brokers, until they are unregistered.

A prototype kept that list in the successor's memory. In the simulator, its deletion then timed out after the reassignment, which closed the test's case. But the former leader served the deleted record again once the successor had restarted,
and with both former replicas dead, DeleteRecords still timed out 10 minutes after the repair. A stored list would remove the first result and make the second permanent. A lasting refusal after an ordinary repair is the likelier harm, so it was not kept.
