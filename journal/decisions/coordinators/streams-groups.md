# Streams groups

## Problem

Stock 4.4.0 enables streams groups by default. Their records and messages are fixed, so only the assignor and the timing of a rebalance are free.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Reconciliation | Generalize the consumer groups' `MemberAssignment`; a class of its own | Its own, `HeldTasks`. A task has three roles and conflicts by process, and needs none of the marks of regained partitions |
| A standby that becomes active | Revoke it and assign it again; change its role in place | In place, which keeps an in-memory store. An active task is always revoked first |
| Partition counts | Accept any existing repartition topic; derive them as stock does | At first as stock does, so that no group stops after a rollback. Since [T-680](../../bugs/transactions/T-680-streams-partition-counts.md), only missing topics, because releases derive different counts |
| The wait for another member's task | The configured heartbeat interval; 250 ms | 250 ms, as for consumer groups. It does not apply to missing source topics, since a client derives its timeout for them from the interval |
| Telling a stable member of a change | Its next heartbeat; hold its heartbeat until a change | The next heartbeat. A held one would block the commits on that connection |

## Measurement

`bench/streams-rebalance` ran stock and Towline alternately on a machine with 32 cores, at 5e445bc5 and twice at 98af0de2. The last two runs shared it with `bench/share-load`, and about 7 cores were busy.
Three brokers had default group settings. Each of 20 applications had 24 tasks, and two threads in each instance. A figure is their mean time in seconds until all instances run their share of the tasks.

| Event | Stock 4.4.0 | Towline |
|---|---|---|
| The first instance starts | 6.00; 6.01; 6.03 | 4.03; 4.02; 4.02 |
| A second one joins | 6.75; 6.76; 6.75 | 3.82; 3.83; 3.81 |
| It leaves | 3.40; 3.37; 3.39 | 3.15; 3.39; 3.20 |

After a leave, both wait for the remaining members' next heartbeats, which come every 5 s. Single applications took 0.9 to 5.2 s on either system, by the phase of that timer, so the benchmark spreads its events over it.

## Checks

- `ExactlyOnceStreamsTest` counts with `exactly_once_v2` while its broker is swapped and rolled back, and a second instance joins on Towline.
- `StreamsGroupTest` checks after each of 16,000 random steps, with lost responses and failovers, that no task runs twice.

## Not covered

Consumer groups refuse a heartbeat that a later one has overtaken ([delayed requests](delayed-requests.md)). Streams groups do not, as on stock. The simulator has no streams group.
