# R-642: `balance status`, `balance plan` and dry runs fail in a large cluster (open)

- **Found by:** an independent test of large clusters.
- **Symptom:** With 999 brokers and 1.2 million partitions that the controller had not sampled yet, each command exited with 1 after 122 s. At 300 brokers and 120,000 partitions, they take 66 s.
- **Cause:** Inferred: `LoadCollector.isComplete` needs two samples of each broker, which take 340 s at this size, and `BalanceSession.MEASUREMENT_TIMEOUT` is 120 s.
- **Fix, not built:** Wait while the count of measured brokers rises, and print the status without complete samples.
- **Test:** none yet; see the [open checks](../../open/checks.md).
