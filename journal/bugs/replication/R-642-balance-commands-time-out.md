# R-642: `balance status`, `balance plan` and dry runs failed in a large cluster

- **Found by:** an independent test of large clusters.
- **Symptom:** With 999 brokers and 1.2 million partitions that the controller had not sampled yet, each command exited with 1 after 122 s. At 300 brokers and 120,000 partitions, they took 66 s.
- **Cause:** `LoadCollector.isComplete` needs two samples of each broker, which took 340 s at this size, and the commands waited for 120 s. Each poll of a plan also computed one.
- **Fix:** While a command waits, a broker's first two samples have ten times the budget. The timeout grows by 0.5 s for each broker, and a command polls the status instead of the plan. The case now takes 54 s.
- **Cost:** Up to 5 MB/s into the active controller during that time.
- **Test:** `BalanceCommandTest.measuresManyBrokersFasterWhileAToolWaits`. The command's timeout has none.
