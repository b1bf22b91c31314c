# Independent test of the fixes of change order, swaps and rollbacks

It ran 70f2e4a2 against 0.4.0, on real processes. It found [Q-720](../bugs/quorum/Q-720-part-of-refused-request.md), [M-721](../bugs/migration/M-721-upgrade-restores-deleted-config.md),
[M-722](../bugs/migration/M-722-swap-refuses-uncommitted-tail.md), [M-723](../bugs/migration/M-723-damage-blocks-checkpoint.md) and [M-724](../bugs/migration/M-724-rollback-of-absent-controller.md); the first four were regressions.
It also measured a cost: a controller's first start after stock takes 5.7 s instead of under 1 s while the quorum has no working leader.

## Runs without a find

| Run | Size | Result |
|---|---|---|
| Rolling upgrade from 0.4.0, then rollback to 4.4.0 | 15 steps, 17,388 records | Pass |
| Crashes and reboots of all brokers, lost disks, killed voters | 22 faults, 48,297 records | Pass |
| Power losses, full and failed directories | 14 faults, 23,152 records | Pass |
| Power losses, second history | 11 faults, 17,635 records | Failed one rule: 6 confirmations without an offset, which an earlier test found permitted |
| Mixed with 4.4.0, with swaps and rollbacks | 15 faults, 25,953 records | Failed three rules. Three violations were under a stock leader. Of 18 wrong answers to retries, 6 were read: 2 followed stock's duplicate, and 4 are [open](../open/checks.md) |
| Changes abandoned at a paused broker | 160 | None executed |
| Admin load on each mix with 0.4.0 | 2,272 cycles | No failure |
| Kills of starting voters | 30 rounds | No needless recovery |
| Failover of 900 partitions | 12 kills | 0.20 to 0.40 s; 0.4.0 took 0.17 to 0.34 s, on a shared machine |

363968f0, 46776ed1, effb3a27, 92d06e0f, c85cd1ee, c167958b and 9847259b got no directed case.

## Review of changed tests

By reading, no changed test of those commits or of 033b9eaf, 3918be61, a80a2a95, 8ca82e11, 5869e64a, 964cc8f6 and 5bd5549d hides a failure.
Neither do the adapted cases `core-failed-scan-refuses-retry` and `known-recover-without-compare`. The review noted these gaps:

- 033b9eaf has no process test of its outage beside a replica of 0.4.0.
- `ControllerUnregistrationTest` builds its own handler, so it misses the wiring of the voter ids. By reading, a second unregistration succeeds again at the versions where Towline differs from stock.
- Since a80a2a95, `ScriptedReplica` drops the later generation probes of a node that is not recovering, so its users cannot see a needless one.
