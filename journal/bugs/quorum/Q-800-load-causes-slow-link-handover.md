# Q-800: a busy leader hands over for a "slow link"

- **Found by:** a run of 1,008 brokers and five voters on separate machines, at f927f3228.
- **Symptom:** A zone's return and a rack's restart caused three handovers for `slow_link`, although all links take 2 to 5 ms. The third went back to the voter that had resigned first.
- **Cause:** The leader judged its link by the *longest* round trip of each 500 ms, in order to see packet loss. On a busy machine that is the longest wait for a processor, in any thread that a probe passes.
- **Fix:** `RoundTrips` counts only what the link adds: the *shortest* round trip of each interval, or the time for which a retransmitted probe was overtaken by probes to other voters. A successor's offer still has the longest. [Measurements and options](../../decisions/quorum/slow-quorum-leader.md#load-is-not-a-slow-link).
- **Cost:** With three voters, a handover for 5% loss takes 3.6 s instead of 2.9 (simulated median; worst 7.5 instead of 5.0). A link that only jitters, or a machine that lacks processor time, no longer causes one.
- **Tests:** `SlowLeaderTest.sendStallsOfALoadedLeaderCauseNoHandover` and `schedulingDelaysOfALoadedLeaderCauseNoHandover`.
- **Open:** An independent test congested the leader's link four times a second. The median change took 200 ms instead of 15, and no handover followed in 12 s; release 0.4.0 handed over after 2.5 s (two runs each).
  One probe through an empty queue hides an interval's delay. Expected to fail: `SlowLeaderTest.leaderWhoseLinkIsCongestedInBurstsHandsOver`. A fix must still pass `sendStallsOfALoadedLeaderCauseNoHandover`, which has similar delays.
