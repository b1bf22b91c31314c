# Q-52: a former sole voter that started cut off did not rejoin

- **Found by:** an independent check of the fix of [Q-47](Q-047-former-sole-voter-leads-alone.md).
- **Symptom:** Damage or a restore shortened a follower's log to its time as the only voter, and it reached no peer at first. It then stayed in recovery until the leader restarted.
- **Cause:** By that log it was a majority, so `LogBoundQuery.leaveEpochFloor` raised its epoch above the leader's. It ignored that leader, and `ForkCheck` kept it from causing an election.
- **Fix:** A sole voter that has lost records raises its epoch only once its voter set is confirmed.
  Applying that to intact logs too failed `StockObserverRecoveryTest`: stock observers confirm the voter set only in a later epoch.
- **Test:** `DamagedDiskTest.isolatedFormerSoleVoterRejoinsAnUnchangedLeader`.
- **Cost:** None.
- **Same kind:** A majority of any larger set includes a peer that has reported that it has no leader.
- **Second case:** A copy that a reboot makes look intact still raised its epoch by one at each start. In an independent test, three such starts while it was cut off kept it from rejoining
  a stock leader. It now raises its epoch only once a bootstrap server has answered without confirming the voter set and without naming another leader in a later epoch, or if it waits for no server.
  `StockObserverRecoveryTest.restoredSoleVoterRejoinsAStockLeaderAfterRepeatedIsolatedStarts` shows it.
- **Third case:** In an independent test, a lagging stock observer was cut off with the copy, and its answer alone raised the epoch at each start. Now every unconfirmed bootstrap server must have answered so.
  That delays no election, which needs a confirmation from each of them. `StockObserverRecoveryTest.restoredSoleVoterRejoinsAfterRepeatedStartsBesideOnlyALaggingStockObserver` shows it.
