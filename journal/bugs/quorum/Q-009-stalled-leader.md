# Q-9: a leader with a stalled disk stays while a follower lags

- **Found by:** an independent test of the quorum.
- **Symptom:** The leader committed nothing for as long as the stall lasted, beside two healthy voters.
- **Cause:** The handover required a commit on the followers' disks alone, but one follower waited for a read from the stalled disk, or
  lacked its link to the leader.
- **Fix:** Without such a commit, the leader hands over after 1.5 times the stall timeout, if the other voters are a majority.
- **Test:** `ElectionTest.leaderWithStalledDiskHandsOverAlthoughAFollowerLags`.
- **Cost:** A stall of 3 s on all voters at once now causes an election, within the rate limit of handovers.
- **Same kind:** A stalled read or retention task on an idle leader now causes a handover too.
