# U-4: a 3.9 candidate's epoch, and a damaged last epoch

**Found by:** a review of the limits in docs/design/quorum.md. Both were reproduced in the simulator, up to the broken invariant.

## A vote above the epoch floor

- **Cause:** A recovery without the candidate's answer assumes that its epoch is at most one above a majority's. A 3.9 voter has no
  pre-vote, so it could get a vote far above that, which a lost disk then forgot.
- **Fix:** Among four or more, a voter that has seen neither the candidate's pre-vote nor a leader in the epoch before holds the request
  until probes show a majority in that epoch, and denies it after 500 ms (`CandidacyCheck`).
- **Test:** `ForgottenVoteTest.candidateWithoutPreVoteGetsNoVoteAboveTheEpochFloorOfARecovery`.
- **Cost:** One round trip for such a vote.

## A damaged epoch of the last LeaderChange record

- **Cause:** No checksum covers an epoch. After a reboot, and with no later batch, only `quorum-state` bounded it. A higher one wins
  elections, and that of the record before defeats the divergence check.
- **Fix:** `EpochAudit` reports a final LeaderChange record that continues an epoch. Before `quorum-state` passes the epoch of a final one, a voter
  stores that epoch with the batch's checksum (`LastEpochFile`). A value between the previous epoch and the true one stays undetected, and wins no
  election that the true one loses.
- **Test:** `DamagedDiskTest.damagedEpochOfAFinalLeaderChangeIsDetectedAfterAReboot`.
- **Cost:** One new file, written only when an election follows an epoch without data.
