# Q-35: no leader after a change of every host name beside a stock voter

- **Found by:** an independent test of the operator's procedures.
- **Symptom:** The recovering voters waited for the stock voter's epoch, although it ran.
- **Cause:** They adopted a later voter set only if its keys differed, and so kept the old addresses. A stock answer from a bootstrap address names nobody.
- **Fix:** The survey takes the addresses of the latest reported log.
- **Test:** `VoterAddressTest.forcedRecoveryChangesEveryAddressBesideAStockVoter`.
- **Cost:** None.
