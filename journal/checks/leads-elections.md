# Leads about replication and elections

| Lead | Source | Verdict | Evidence |
|---|---|---|---|
| A lease outlasts a successor's suspicion | U-1 | Real; fixed unless the predecessor does not announce its timeout of 0 | [U-1](../bugs/other/U-001-lease-of-predecessor.md) |
| A deposed stock controller confirms a leader | U-6 | Real; fixed | [U-6](../bugs/other/U-006-deposed-stock-controller.md) |
| A dead broker stays unfenced while elections are under 9 s apart | U-11 | By reading, a delay that ends with the faults | Exit probes and suspicions restart at each election. No answer depends on fencing |
| A delayed registration displaces a live broker beside stock | U-11, W13 | Real; no fix on Towline's side | A stock controller decides, or a stock broker's request has previous epoch -1, like that of a real restart. It needs a successor without a lease; a displaced Towline broker [exits](../bugs/replication/R-005-replaced-process-acts.md). `KnownMixedClusterBugsTest.delayedRegistrationOfAStockBrokerDoesNotReplaceALaterOne` is expected to fail |
| Enabling the ELR feature changes the minimum; disabling and enabling it revives members | Design review | Fixed earlier | [R-2](../bugs/replication/R-002-raised-minimum-isr.md), [R-3](../bugs/replication/R-003-lowered-minimum-isr.md) |
| One replica counts twice in a comparison | Design review | Fixed earlier | [R-28](../bugs/replication/R-028-comparison-asks-other-broker.md) |
| A broker's catch-up accepts any cluster's DescribeQuorum | Design review | Not examined here | It belongs to the quorum; see [Q-18](../bugs/quorum/Q-018-other-cluster.md) |
| A lowered cluster default acknowledges under an old ISR, also for commits and markers | History test | Fixed earlier | `ReplicaRoles.applyChanges` applies partitions before any policy, and all writes share those waiters |
| A replaced process leads its successor's partitions | Replication test | Fixed earlier | `ElectableReplicaTest.replacedProcessClosesItsReplicasAndHalts` |
| Reserved directory ids skip the guard of a removed directory | Replication test | Fixed earlier | The registration is then unclean, whatever the assignment: [D-1](../bugs/storage/D-001-removed-log-directory.md) |
| A re-created replica that restarts in the ELR before its directory is reported rejoins the ISR, but never becomes electable | Cluster simulation with a planted bug | Real; fixed | `RemovedDirectoryTest.bringsAnEligibleReplicaBackOnceItHasCopiedTheLog` |
| A redirect loop with a cut link or a suspect | Replication test | Fixed earlier | The leader serves any consumer that returns: [R-20](../bugs/replication/R-020-follower-redirect-loop.md) |
| An exclusion proposes the unchanged ISR, and stays pending | Replication test | Fixed earlier | `proposeExclusion` always omits its member, and an answer without a change ends a proposal |
| An inherited `lastKnownElr` names a former replica | Mixed test | Fixed earlier | `PartitionChange.getLastKnownElr` filters by both replica lists |
| A stock broker with an offline directory, or after UnregisterBroker, empties an ISR | Mixed test | Fixed earlier, unless its log is gone | [M-5](../bugs/migration/M-005-empty-isr-without-elr.md) |
| A stock successor does not elect after an interrupted fencing or unfencing | Mixed test | By reading, a bounded delay | Stock's periodic preferred election covers leaderless partitions and falls back to any ISR member, as after its own interrupted unfencing |
| The automatic minimum of 1 stays if stock completes a move, or after growth | Mixed and replication tests, W1 | Real; fixed while 0.2.0's rule was on | [R-7](../bugs/replication/R-007-automatic-minimum-isr.md) |
| Topics from before the third broker stay under-replicated | W1 | Fixed, without the former limit of 1,400 | [R-13](../bugs/replication/R-013-topics-keep-one-replica.md) |
| A stock replica leads with a restored disk | W2 | Fixed earlier, after an unclean shutdown | [M-7](../bugs/migration/M-007-restored-stock-broker.md) |
| Elections lose `acks=1` records | W2 | Fixed for reassignments and a sole member's shutdown | [R-9](../bugs/replication/R-009-acks-one-backlog.md), [R-31](../bugs/replication/R-031-shutdown-elects-eligible-replica.md). After a failure, no other replica has them |
| Partitions wait for an absent broker | W12 | Open in two cases | [R-21](../bugs/replication/R-021-offline-after-power-loss.md), [R-8](../bugs/replication/R-008-diverged-tail-wins.md) |
| An unclean election leaves a hanging transaction | W12 | [No correct fix exists](leads-coordinators.md) | The operator has given up the log with the marker; `kafka-transactions.sh` aborts it |
| A retargeted reassignment of stock ends on the earlier target | M-15 | Real; no fix possible | [Two targets have equal metadata](../bugs/migration/M-015-inherited-reassignment.md) |
