# R-653: the balancer plans by the sum of a broker's directories (open)

- **Found by:** an independent test of the balancer.
- **Symptom:** A broker with two volumes of 200 MiB joined brokers with partitions of 200 MiB. One volume filled to 97%, other partitions fell below their minimum ISR, and the move never ended. In another cluster, a volume at 87% beside one at 65% was never relieved. Two directories on one volume count twice.
- **Cause:** `LoadSampler` sums the directories' free space, but a replica goes into one, which `LogDirectories` chooses by replica count. `MoveExecutor` takes the paused copy for a running one, which suppresses further plans. `Demand` and `Repairs.repairDisks` see only the sum too.
- **Fix, not built:** Plan and place by each volume's free space, and revert a move whose destination reports a full directory.
- **Test:** `KnownMoveBugsTest.movesNoReplicaToABrokerWhoseDirectoriesAreEachTooSmall` and `KnownMoveBugsTest.relievesADirectoryAt87PercentBesideOneAt65Percent`, expected to fail. None covers two directories on one volume.
