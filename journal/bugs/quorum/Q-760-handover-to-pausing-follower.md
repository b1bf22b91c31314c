# Q-760: a healthy leader hands over to a follower that pauses

- **Found by:** a review of the reasons for a handover under heavy load, and then the simulator.
- **Symptom:** If the followers that make the majority pause repeatedly, as for garbage collections during a large replay, the leader hands over to one of them for its "slow link".
- **Cause:** `ReplicaClock` excludes a node's own pauses. The leader measured them in its round trips, and the follower's offer did not.
- **Fix:** `DelayMeasurement` counts the lateness of its own timer in the offer, like a disk write.
- **Cost:** A leader with a slow link stays while its possible successors pause for half as long as its delay.
- **Test:** `SlowLeaderTest.pausesOfAllFollowersCauseNoHandover`.
