# N-429: a controller's hung authorizer stopped the brokers' retention

- **Found by:** an independent test of access control.
- **Symptom:** `retention.bytes` deleted nothing while only the controller's plug-in hung.
- **Cause:** `ExpectedChecks` had no entry for a broker's DescribeQuorum, so the request also waited for a decision on `DESCRIBE`, beyond the read index's timeout.
- **Fix:** it lists `CLUSTER_ACTION` for that request.
- **Cost:** none.
- **Test:** `ExpectedChecksTest.listsOnlyClusterActionForABrokersReadIndex`.
