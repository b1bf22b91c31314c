# R-653: the balancer plans by the sum of a broker's directories

- **Found by:** an independent test of the balancer.
- **Symptom:** A broker with two volumes of 200 MiB joined brokers with partitions of 200 MiB. One volume filled to 97%, other partitions fell below their minimum ISR, and the move never ended. In another cluster, a volume at 87% beside one at 65% was never relieved. Two directories on one volume count twice.
- **Cause:** `LoadSampler` sums the directories' free space, but a replica goes into one, which `LogDirectories` chooses by replica count. `MoveExecutor` takes the paused copy for a running one, which suppresses further plans. `Demand` and `Repairs.repairDisks` see only the sum too.
- **Fix:** The balancer [plans by volumes](../../decisions/controller/balancer-volumes.md). A replica must fit on every volume that its broker may choose, also beside the copies in progress. A copy that would overflow its volume is reverted, and one to a directory below its reserve counts as blocked. A filling volume that the broker's others cannot relieve sends replicas to other brokers.
- **Same kind:** A drain could fill a volume to 90%, at which one of up to 40 GiB refuses producers. Every move now leaves 1.25 times the default reserve free. The controller does not know a larger, configured one.
- **Cost:** The fullest volume of a broker limits what it receives, so a drain can now be blocked by one small volume. A sample takes 2 more bytes for each replica.
- **Test:** `VolumesTest`, `BlockedMoveTest` and `DirectoryPlannerTest.repairsNoDirectoryWithinItsVolume`. The case `move-fills-directory` waited for the wrong copy, and was [adapted](../../checks/adapted-balancer-move-fills-directory.patch).
