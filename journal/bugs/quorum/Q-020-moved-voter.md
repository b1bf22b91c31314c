# Q-20: no leader if rebooted voters have new addresses

- **Found by:** an independent test of the quorum.
- **Symptom:** The others waited for the old address, also after the runbook for changed host names.
- **Cause:** Probes went only to the addresses in the local log.
- **Fix:** In a dynamic quorum they also go to the bootstrap servers and to the senders of probes.
- **Test:** `VoterAddressTest.resumesAfterPowerLossWithOneNewAddress` and `.forcedRecoveryChangesEveryAddressAfterPowerLoss`.
- **Cost:** More probes during a recovery.
- **Same kind:** None found.
