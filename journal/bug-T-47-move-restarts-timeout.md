# T-47: with a fast controller clock, a coordinator's move restarts a transaction's timeout (open)

- **Found by:** an independent test of the coordinators' fixes.
- **Symptom:** with the controller 10 minutes ahead and three restarts, a 20 s transaction committed after 49 s (one run).
- **Cause:** `TransactionShard` takes the start from the later of two clocks, and the elapsed time from the earlier one.
- **Why it stays open:** the other choice aborted transactions early ([T-43](bug-T-43-wrong-clock-expires-state.md)). No other fix has been tried.
