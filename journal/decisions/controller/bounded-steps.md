# A bound on each step of the controller thread

## The problem

One thread answers heartbeats, fails brokers over and serves requests. A rack's shutdown ([Q-641](../../bugs/quorum/Q-641-rack-shutdown-blocks-heartbeats.md)) and the cleanup of tombstones
([Q-640](../../bugs/quorum/Q-640-tombstone-cleanup-stops-failover.md)) each took it for over 10 s, and every long step switched both failure detectors off.

**The rule:** a step may visit the partitions of one broker, one topic or one request, but not those of the cluster. A poll ends after 1,000 records, 5,000 visits, or a step that leaves work.

## Counting the work

`StepCostTest` counts the bytes that the thread allocates in one poll, and between a heartbeat's arrival and its response. The poll alone would have missed the shutdown, whose polls were short.
Records would have missed every scan. Without escape analysis the counts rise by at most 1 MiB, so they do not depend on the compiler. A loop that allocates nothing is not seen.

The table is in MiB, from one run each. A broker has 3,600 replicas, and a MiB is roughly a millisecond. The test's limit is 32, at 150 brokers.

| Operation | 0.4.0, 150 brokers | Now | Now, 999 brokers |
|---|---|---|---|
| A rack's shutdown | 220 | 14 | 46 |
| The cleanup of 30,000 tombstones, on 3 brokers | 179 | 4 | |
| The minimum ISR of 100 topics, with 40% of the brokers down | 271 | 7 | 8 |
| The unfencing of those brokers | 71 | under 1 | 4 |
| An activation, with a rack of stock brokers down | 127 | 2 | 9 |
| ListPartitionReassignments of all partitions | 56 | 7 | 15 |
| One request of ISR expansions from each leader | 55 | 15 | 17 |
| ElectLeaders for all partitions | 18 | 2 | 7 |
| An unregistration; a directory's failure | 7; 6 | 7; 6 | 8; 7 |
| The balancer's reports | under 1 | under 1 | under 1 |
| The fencing of a rack; the silence of 40% | 20; 18 | 20; 18 | 52; 114 |
| The return of a rack's leaderships | 14 | 14 | 89 |
| Disabling the ELR feature, with 40% down | 16 | 16 | 111 |
| The default minimum ISR, with 40% down | 101 | 94 | 604 |
| One deletion of 170,000 partitions | 439 | 439 | |

The last two are atomic, and stay open as [Q-740](../../bugs/quorum/Q-740-atomic-steps-are-unbounded.md). The shutdown and the three rows above those two still grow with the cluster. They were not profiled, but a pass lists its keys in one step.
Their longest polls at 999 brokers took 28 to 199 ms. One broker's fence, registration or directory failure is still one step, however many replicas it has.

## A rack's shutdown

| Option | Result |
|---|---|
| One stopping broker's heartbeat in each poll | Rejected by reading. It keeps the 10 s of scattered changes without pacing, and those heartbeats would time out |
| Enter the controlled shutdown after the passes, as a fence does | Rejected by reading. Leaders would add the broker again, and a leaderless partition would record a failed leader |
| Always use the passes | Ran in the simulator's scenarios and the unit tests. A broker that leads nothing then needs a second heartbeat, where stock releases it at once |
| **The passes, above 100 partitions** | Chosen. 333 of 333 brokers were released after 12.5 and 13.9 s, heartbeat responses were at most 272 and 388 ms apart, and another broker's failover took 0.3 and 0.4 s. Those are two runs, with 993 simulated brokers |

Once a broker is in controlled shutdown, any change of a partition replaces it as leader. So its topics with an `acks=1` backlog change in the same step as that record, after earlier stopping brokers have left their ISRs.
The first reproduction passed without any pass, because its real brokers have only 30 replicas. The figures are from a copy that gives them 300, waits for the simulated ones, and kills another broker.

## Detection between long steps

"Extend no session across a gap after which a heartbeat was read" is unsafe by itself. After a pause of a minute, the first heartbeat that is read would fence the brokers whose heartbeats are still in their sockets.
So only a gap of up to a third of a session goes unextended, and a live broker has three chances to be read. Longer steps in series still postpone a fence.
A suspicion likewise needs a silence through two late checks, at both of which most brokers had been heard.

## Heartbeats

With 999 brokers that send 8,300 direct heartbeats a second, the thread used 10% of a core, or 12 µs for each. The kernel had 29% of its samples, mostly in context switches, and no method of the handler had over 7%.
The handler now decodes the client id once instead of twice, and a broker's report only when it changes. Those were 2% and 4% of the thread on 1,008 real brokers. The gain is below the noise of this machine, and was not measured.
