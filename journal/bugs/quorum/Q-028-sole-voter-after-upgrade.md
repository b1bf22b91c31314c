# Q-28: a sole voter waits for an absent bootstrap server after the upgrade from 0.1.0 (open)

- **Found by:** an independent test of the operator's procedures.
- **Symptom:** It had no leader until `towline quorum trust`, and `preflight` gave no warning.
- **Cause:** Its witness is not trusted, so it equals the restored copy of Q-4.
- **Fix:** The wait stays, with an upgrade step. `preflight` still does not report it.
- **Why no fix is possible:** A sole voter whose listed controller was never added, and a copy from before that controller was added and
  committed alone, have the same disk, configuration and untrusted witness. The listed address is silent or refuses in both. Leading is
  right in the first and loses commits in the second.
- **Expected to fail:** `KnownUpgradeBugsTest.soleVoterWithUnverifiedWitnessLeadsWhileABootstrapServerIsAbsent`.
- **Cost:** None.
- **Same kind:** A swap from stock.

## Beside a running stock observer (fixed)

- **Found by:** an independent test.
- **Symptom:** The same wait after a reboot, although the listed controller answered.
- **Cause:** Stock's answer to a probe has neither a log end nor voters, so it confirmed nothing.
- **Fix:** Once that node is leaderless in an epoch after the local log's, `SmallQuorumCheck` sends it a pre-vote with the local log end. A grant shows that it has no later record, which
  is also what confirms a Towline node. The request has the receiver's epoch and no voter's id, so it deposes and elects nobody.
- **Test:** `StockObserverRecoveryTest`, also for a restored copy beside its stock voters, and `SoleVoterTest` on real processes.
- **Cost:** 3.9 has no pre-vote, and so spends its vote of that epoch.
- **Limit:** A stock node that is ahead equals a later voter, so the wait stays. Only strict replies give an observer uncommitted records.
