# Independent test of the speed changes under faults

The test read 20 commits and ran 3551bdf1e as separate processes: three controllers and four or six brokers on one host.
It found no lost record and no wrong metadata. It found one delay, and met a known limit in plain use.

## What was tried

After each case, every acknowledged `acks=all` record was read from every in-sync replica, about 179,000 records in all. Each broker's partitions and topic configs were compared
with a separate replay of `towline log dump`: once after the rejoin cases, and after each of the others. They were always equal, with up to 32,426 partitions. No node logged an error.

| Case | Result |
|---|---|
| About 2,400 of 3,000 rejoins wait, with 4,000 registered brokers. Once each: the follower is killed, paused, or removed from 1,205 partitions and added again; the leader is killed; the active controller is killed | All ISRs were full again |
| The same, but the follower is wiped while the quorum is paused, and its leader is killed during the next rejoins | No record was missing |
| The same, but the other follower stalls | The queue's last partition acknowledged a write after 0.6 s |
| The minimum ISR is raised, lowered, inherited from a new cluster default, or changed by re-creating the topic. Unclean election is switched on and off | Suspicion, ELRs and elections used the new value in all six topics |
| Two pauses of a rack of 333 brokers, 331 of them simulated, and a controller's kill during a return. Meanwhile 4,500 moves, 1,680 creations and 1,596 deletions | The real brokers' leaderships moved in 0.8 s. Every request succeeded, and each partition's last move ended on its target |
| A broker runs for 50 ms between pauses of 0.4 to 0.9 s, during 3,150 moves | It was suspected as silent, and readmitted 4.2 s after the last pause |
| 5,191 abandoned config changes, each of its own group and followed by a change through another broker. 16 controllers were killed or paused, mostly beside paused brokers | None ran after the later change |
| The same with 2,042 quota changes, each of its own user, and 10 controller faults | Two ran after the later change; see below |

## Finds

1. **A queued rejoin still waits after the minimum ISR is raised above its ISR's size** (f724843c4). [The documentation](../../docs/operations/slow-brokers.md#a-whole-rack) says that such an ISR does not wait.
   The queue's last partition refused `acks=all` for 3.0, 6.3 and 6.9 s, until the queue was empty. Release 0.4.0 accepted a write after 0.2 s in one run, although its whole return was much slower.
   Without the additional registrations, no rejoin was seen waiting. A queued follower's session no longer repeats its position, and `PartitionReplica.setPolicy` sends no `Change.STATE`.
2. **The known window of [Q-480](../bugs/quorum/Q-480-abandoned-change.md) needs no fault and no shared resource.** The two quota changes ran 2 and 6 ms after their successors, at least 0.9 s after an election.
   By reading, a quota change conflicts with every admin change, so any concurrent admin request opens [the resend's window](../decisions/controller/abandoned-changes.md#the-resends-window).
   The config changes, which conflict only by resource, are the control. The run was not repeated, and not compared with a build before 716daba40.

## Verdicts

| Commits | Verdict |
|---|---|
| Admission: 4fdbf466f, ff692c9cc, cef1abd24, 784bcb18e, c6f1ce232 | No fault found. The launcher's change was only read and used |
| Data structures: c978fc461, 207d99274, c25955533, 1f90366a0, d24371faa, 1e8e36090, b4a459897, 6dfabfa84, a2df03ba7 | No fault found |
| Forwarding: 716daba40 | No new fault found |
| Rejoins: f724843c4 | No loss; find 1 |
| Suspicion: b0d3f67ad, 7c85869ce, a558bef91, 7b6e66b36 | No fault found. The rules for CPU-bound brokers were only read |

The changed tests are as strict as before, by reading. `ApplyDelaysTest` and `CollectionModelTest` follow new signatures, and `ZoneFailureTest` gained cases.
7c85869ce made `MassRejoinTest` record only proposals of three members, so it would not notice a needless proposal of a smaller ISR.
784bcb18e, c6f1ce232, 1e8e36090, b4a459897, 6dfabfa84 and a2df03ba7 add no test, and `ElectionConfigCache` has none of its own. No test was run with its change reverted.

## Leads

- `FetchSession.checkStaleEntry` ends a poll only for an entry in `outsideIsr`, which a queued follower is not. If its ISR falls below the minimum, its rejoin may wait for the poll's end.
- `ChangeChannel` starts its timeout only after the first check of the client, so a check that never completes would leave the change without one.
- Not run: stock followers in the queue, a failed log directory of a queued follower, a suspicion for slowness, the return of a suspect's leaderships during moves, and a large cluster with real fetch traffic.
