# R-28: A log comparison takes one broker's answer for another's

- **Found by:** an independent test of operations
- **Symptom:** Every broker had registered `localhost:PORT`. The controller asked its own machine's broker three times and elected a lagging
  replica.
- **Cause:** No response of a comparison names its broker.
- **Fix:** `BrokerIdentityCheck` verifies each connection with ApiVersions v5, or with DescribeConfigs of the broker's id on older stock. If
  that is denied, an address that another broker has registered is not used. After a failure the next listener is tried.
- **Test:** `LeaderlessPartitionTest.comparisonSkipsAListenerAtWhichAnotherBrokerAnswers`
- **Cost:** One or two more round trips for each request of a comparison.
- **Same kind:** An older stock broker that denies DescribeConfigs is still trusted at an address that only one broker has registered.
  That denial is the same from any broker. Refusing it was not tried: every comparison would then need that permission. Expected to fail: `KnownIdentityBugsTest`.
