# Independent test of the balancer, snapshot and status page fixes

An independent test on real processes, on one loaded machine. No acknowledged record was lost. It found one regression of low severity.

## Finds

1. **A reassignment inherited from stock cannot be cancelled** (RP6, BR6; since 38b5d03a4). With replica 3 of [1,2,3] out of sync, a stock 4.4.0 controller gets the targets [2,3] and then [1,2,3], and still lists 1 as removing
   ([M-15](../bugs/migration/M-015-inherited-reassignment.md)). After a swap, Towline refuses the cancellation with "The reassignment is cancelled, and replica 1 leaves once all others are in sync", and the partition ends on [2,3].
   2 of 2 runs. Stock and 0.4.0 cancel it and keep [1,2,3], in one run each. `Reassignments.isBeingCancelled` takes that state for its own mark, and `hasStaleRemovals` needs an adding replica.
2. **A blocked drain does not name its remedy.** The only destination had volumes at 1% and 78%, and the command asked for "another running broker with free space". The rule is documented, and a cordon of the fuller directory resolved it.

## What was tried

| Change | Runs | Result |
|---|---|---|
| ef2ac0810, random | 3 runs on 5 brokers: 53 commands, 14 broker kills and 7 controller kills, with throttled copies | 0 of 59,348 `acks=all` records lost. Each run ended idle, with the requested factors and full ISRs |
| ef2ac0810, R-653 and R-654 | `move-fills-directory` and `lost-replica-freezes-move`, once each | Both pass |
| 372ff7464 | 2 drains into two volumes of 200 MiB. In one, other data filled a volume during two copies | The volume with 12% free got nothing, the two copies were reverted, and every partition stayed writable. The drain completed once there was space |
| 38b5d03a4, M-15 | The targets [2,3,4] and then [1,2,3,4] under stock, then a swap | Ends on [1,2,3,4], where stock and 0.4.0 end on [2,3,4] |
| 6750620fc, Q-801 | A stock voter, a stock broker and a Towline broker return after a new epoch's first snapshot, with stock 4.4.0 and 3.9.1 | None downloads a snapshot, and the first 150 kB of all six logs are equal. The stock voter then completes a majority. Under 0.4.0, all three download one |
| 10945a757 | Requests of 3,000 records beside one and two paused brokers of four | One request of eight took 1 s, and the others at most 0.22 s, as without a pause |
| U-702 | SIGTERM to `towline up` with three paused brokers and a dead one, twice | It exits after 31 s, and leaves no node |

The status page (U-700) ran twice in Chromium, on the leader, a follower and a broker. Only the second run had 610e95e6f.

| Fault | Result |
|---|---|
| Outdated rates | A stopped topic ranked second after 8 s, and was gone after 16 s. The other showed 301 kB/s for 300 |
| Differing verdicts | Equal on all three for a broken rack rule, a stalled move and a killed broker. A paused leader's page says that it is outdated |
| Partial lists | The page says "from 3 of 4 brokers", and that share groups are omitted. No share group ran |
| Unhealthy partitions | "The worst 10 of 30", all of the operator's topics |
| Clicks, focus and selection | 40 of 40 clicks of 300 ms worked, and the focus and selection stayed. When rows change their order, the selection stays in its cell and so becomes another name |

## Changed tests

- [The adapted case](adapted-balancer-move-fills-directory.patch) is as strict as before, and also fails on a move that never ends. It still shows the bug on 0.4.0, with a disk at 97% and 5 unwritable partitions.
- 6750620fc changes a case of `TowlineAdmissionTest` from 16 to 30 slow brokers of 150, without a reason. That no longer fixes the boundary at a tenth. By reading, the boundary is 17, because a delay is capped at twice the next.
- The other changed tests are as strict. By reading, each fix has a test that fails without it; no fix was reverted to confirm that.

## Leads, not tried

- The balancer assumes the default reserve. With `towline.log.reserve.bytes` above 20% of a volume, balancing may fill a broker until it refuses producers.
- The automatic third replica is refused while one of the existing replicas is on a cordoned broker, since the target names that broker.
- A cancellation that waits for its added leader's handover is no longer the balancer's move. If an original replica is then lost for good, `broker remove` may stay blocked until an operator reassigns the partition.
- R-9's repeated cancellation, the cases of R-655, R-656, R-658 and R-659, the simulator with the balancer on, and pacing with more than ten brokers.
