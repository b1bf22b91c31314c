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
- **Same kind:** A swap from stock. An independent test also found the wait beside a running stock observer, whose answer has neither a log end nor voters
  (`SmallQuorumCheck.recordAnswer`). No fix was tried for that. Expected to fail: `KnownSoleVoterBugsTest.rebootedSoleVoterLeadsBesideAStockObserver`.
