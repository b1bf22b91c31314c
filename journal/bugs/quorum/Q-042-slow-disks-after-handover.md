# Q-42: with syncs of 800 ms, no leader commits after a handover (partly open)

- **Found by:** an independent check of the repairs of [Q-29](Q-029-slow-disks-prevent-election.md).
- **Symptom:** Each new leader resigned after 3 s. With syncs of 1.1 s, nobody was elected.
- **Cause:** A voter's first Fetch waits for the leader's write of `quorum-state` and then its own, which together exceeded those 3 s.
  A Vote that timed out during the voter's write counted as a denial. A candidate waited for one write of a voter, which can write the epoch and then its vote.
- **Fix:** After a slow write, a leader waits up to 4 s longer until its first commit, and a candidate as long for its votes. It repeats such a Vote until its round ends.
- **Test:** `ElectionTest.commitsAfterAHandoverAlthoughEveryDiskIsSlow` and `.commitsAfterTheLeaderStopsAlthoughEveryDiskIsSlow`. On real processes with syncs of 800 ms,
  three handovers took one election each; that run preceded the candidate's longer wait.
- **Cost:** After a slow write, a cut-off leader resigns up to 4 s later before its first commit, and a failed election lasts up to 2 s longer.
- **What remains:** In the simulator, 30 of 30 seeds commit within 30 s with syncs of 1 s, and 23 with 1.3 s. An election is then a chain of writes of up to 4 s each, and a
  new leader whose own write takes 3 s hands over because of a disk stall. It cannot know that the other disks are as slow, and without that rule one stalled disk blocks the
  quorum ([Q-9](Q-009-stalled-leader.md)). Any longer timeout only moves the limit. Nothing is lost.
- **Expected to fail:** `KnownSlowDiskBugsTest`.
