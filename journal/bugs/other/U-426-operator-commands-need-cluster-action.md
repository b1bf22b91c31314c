# U-426: an operator's commands needed `CLUSTER_ACTION`, and `safe-to-stop` took a denial for "not yet"

- **Found by:** independent tests of access control, of the balancer and of the operator's tools.
- **Symptom:** with `DESCRIBE` and `ALTER`, every command of the balancer failed, as did `status` and `safe-to-stop`. `CLUSTER_ACTION` also lets a user read all credentials and act as any principal. `safe-to-stop` exited with 1, so the runbook's loop never ended.
- **Cause:** the tools found the leader with a Fetch, and four of them read the metadata log. A denial was an ordinary failure.
- **Fix:** after a denied Fetch, a tool finds the leader with DescribeQuorum, whose refusal by a follower now lists the voters. It gets the nodes, partitions and minimum ISRs from the controller's `topology` report, which has no secret. DescribeLogDirs already shows all topic names to `DESCRIBE`. A denial or a failed login is not retried, and `safe-to-stop` exits with 2.
- **Cost:** one logged denial for each controller and command. The report is limited to 4 MiB after compression, and stock or 0.4.0 controllers have none: the command then names the permission. `log dump` and `quorum transfer` use the quorum's own APIs, and still need it.
- **Test:** `OperatorPermissionTest`, `BalanceCommandTest.reportsTheTopologyWithoutCredentialsAclsOrOtherConfigs`.
