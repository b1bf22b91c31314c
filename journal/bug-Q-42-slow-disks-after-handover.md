# Q-42: with syncs of 800 ms, no leader commits after a handover (partly open)

- **Found by:** an independent check of the repairs of [Q-29](bug-Q-29-slow-disks-prevent-election.md).
- **Symptom:** Each new leader resigned after 3 s. With syncs of 1.1 s, nobody was elected.
- **Cause:** A voter's first Fetch waits for the leader's write of `quorum-state` and then its own, which together exceeded those 3 s.
  A Vote that timed out during the voter's write counted as a denial.
- **Fix:** After a slow write, a leader waits up to 4 s longer until its first commit, and a candidate repeats such a Vote until its round ends.
- **Test:** `ElectionTest.commitsAfterAHandoverAlthoughEveryDiskIsSlow`. On real processes with syncs of 800 ms, three handovers took one election each.
- **Cost:** Such a leader resigns up to 4 s later if it is cut off before its first commit.
- **Open, not attempted:** If the leader's first two writes take 3 s together, as with syncs of 1.1 s, it hands over because of a disk stall,
  and so do its successors. `towline.quorum.disk.stall.timeout.ms` sets that limit.
- **Expected to fail:** `KnownSlowDiskBugsTest`.
