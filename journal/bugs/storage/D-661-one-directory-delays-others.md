# D-661: one stalled or full log directory delays the others (open)

- **Found by:** an independent test of the memory budgets.
- **Symptom:** Each was seen once. Four reads that stalled in one directory blocked the uncached reads of the other; three did not. While one directory was full, `acks=1` waited for the ISR in the other too, and timed out behind a delayed follower.
- **Cause:** `BrokerServer` has four reader threads for all directories. Beside a controller of 0.4.0, `FullDirectoryReporter` makes the whole broker wait for its ISRs.
- **Fix, not built:** Give each directory its own readers, and apply the wait only to the full directory's partitions.
- **Test:** none yet; see the [open checks](../../open/checks.md).
