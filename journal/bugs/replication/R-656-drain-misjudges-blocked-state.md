# R-656: a drain never exits while it is blocked, or exits with a cause that is resolved (open)

- **Found by:** an independent test of the balancer.
- **Symptom:** A drain whose destination stopped did not exit in 90 s, although the manual promises status 1 after 15 s. A drain that had lacked space for 80 s was repeated once the space was free, and exited with 1 and "cannot be drained".
- **Cause:** `BalanceSession` restarts its timeout while `blockedCounts` is empty, as it is for a stalled move. The backoff of `BalanceTerm`'s plans reaches 120 s, and a repeated command does not reset it.
- **Fix, not built:** Count stalled moves as blocked, and plan again at each command.
- **Test:** `KnownMoveBugsTest.countsADrainAsBlockedIfItsDestinationStops` and `KnownMoveBugsTest.plansAgainWhenADrainIsRepeated`, expected to fail.
