# Q-100: a crash directly after an election looked like a lost disk

- **Found by:** seed 328 of the `quorum` scenario, once the simulator ran the production fan-out.
- **Symptom:** a new leader lost power before it had stored its role. It then marked its intact directory as incomplete, which can make a quorum need an operator.
- **Cause:** the fan-out names the leader to observers at once. A peer's knowledge of that leadership counted as proof of a loss.
- **Fix:** if the directory has its own vote in that epoch, the node recovers as an unverified one. It still catches up before it votes.
- **Test:** `QuorumScenarioTest`. It has no scripted test.
