# R-28: A log comparison takes one broker's answer for another's

- **Found by:** an independent test of operations
- **Symptom:** Every broker had registered `localhost:PORT`. The controller asked its own machine's broker three times and elected a lagging
  replica.
- **Cause:** No response of a comparison names its broker.
- **Fix:** `BrokerIdentityCheck` verifies each connection with ApiVersions v5, or with DescribeConfigs of the broker's id on older stock.
  After a failure the next listener is tried.
- **Test:** `LeaderlessPartitionTest.comparisonSkipsAListenerAtWhichAnotherBrokerAnswers`
- **Cost:** One or two more round trips for each request of a comparison.
- **Second fix:** A denial of DescribeConfigs counted as an identification unless two brokers had registered the address. An alias or a router defeats that,
  and any broker gives the same denial. It now counts as a failure (`BrokerIdentityCheckTest`). So the controllers need DESCRIBE_CONFIGS on the cluster for
  stock brokers below 4.4, whose partitions otherwise stay offline after a crash. `preflight` reports that.
