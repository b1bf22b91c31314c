# Streams groups

## Problem

Stock 4.4.0 enables streams groups by default. Their records and messages are fixed, so only the assignor and the timing of a rebalance are free.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Reconciliation | Generalize the consumer groups' `MemberAssignment`; a class of its own | Its own, `HeldTasks`. A task has three roles and conflicts by process, and needs none of the marks of regained partitions |
| A standby that becomes active | Revoke it and assign it again; change its role in place | In place, which keeps an in-memory store. An active task is always revoked first |
| Partition counts | Accept any existing repartition topic; derive them as stock does | As stock does. Otherwise a group that runs on Towline could stop after a rollback |
| The wait for another member's task | The configured heartbeat interval; 250 ms | 250 ms, as for consumer groups. It does not apply to missing source topics, since a client derives its timeout for them from the interval |
| Telling a stable member of a change | Its next heartbeat; hold its heartbeat until a change | The next heartbeat. A held one would block the commits on that connection |

## Measurement

One broker with default group settings had an application with 24 tasks and two threads in each instance. Stock and Towline ran alternately on a busy machine, from a test that is not kept, and timers dominate the figures.
Each is the time in seconds until all instances are running with their share of the tasks.

| Event | Stock 4.4.0 | Towline |
|---|---|---|
| The first instance starts | 7.0; 6.3; 6.3 | 4.2; 4.1; 4.0 |
| A second one joins | 6.1; 6.0; 6.1 | 4.1; 2.4; 5.9 |
| It leaves | 0.9; 3.0; 5.0 | 3.1; 1.7; 5.2 |

After a leave, both wait for the remaining members' next heartbeats, which come every 5 s. Those figures show only the phase of that timer.

## Checks

- `ExactlyOnceStreamsTest` counts with `exactly_once_v2` while its broker is swapped and rolled back, and a second instance joins on Towline.
- `StreamsGroupTest` checks after each of 16,000 random steps, with lost responses and failovers, that no task runs twice.

## Not covered

Consumer groups refuse a heartbeat that a later one has overtaken ([delayed requests](delayed-requests.md)). Streams groups do not, as on stock. The simulator has no streams group.
