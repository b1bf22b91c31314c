# R-580: one failure stopped all reads

- **Found by:** an independent test of the fix of [R-202](R-202-deposed-leader-serves-deleted-records.md), which caused it.
- **Symptom:** a node that was a follower and the only voter was killed. The leader and its other follower ran, and served 0 of 10 committed records in 25 s.
- **Cause:** the [read lease](../../decisions/replication/read-lease.md) needed every possible successor or the quorum.
- **Fix:** all followers but one also renew it. A successor's DeleteRecords outwaits the lease from each follower's first fetch, since that follower may have renewed it.
- **Cost:** in such an outage, a partition's first Fetch waits for 2 s. Part of R-202 is open again.
- **Test:** `ReadLeaseTest.leaderServesRecordsWithoutTheQuorumAndOneFollower`, `.deletionOutwaitsTheLeaseThatALaggingFollowerHasRenewed`.

**Open:** a deposed leader serves deleted records if it is cut off from the quorum and exactly one follower, which succeeds it and completes DeleteRecords without the other replicas.
That needs a reassignment or a lower minimum ISR during the cut, or a minimum ISR of 1 and a quorum that may depend on that follower. The leader receives the same messages as after
that follower's failure, when it must serve. Only a DeleteRecords that waits for absent and removed replicas without a bound could close this.
Expected to fail: `ReadLeaseTest.formerLeaderWithAFollowerServesNoDeletedRecordAfterTheMinimumIsrIsLowered`.
