# Comparing logs instead of trusting a disk

## Problem

Three reproductions at 51e5617, all with default settings:

- W5. A broker's witness was on its data's volume. After a restore of the volume it claimed its previous epoch and was elected from
  the ELR, and both intact replicas truncated: 10 of 100 records remained.
- A1, A2. After `kill -9` of all stock brokers, or a wipe of the only in-sync replica, partitions waited for an operator.

Distrusting the volume fixes W5, but turns every power loss into A1. So both needed an election that uses the logs.

## What verifies a broker's disk

| Witness | Commit p50, µs | Verified after | Loses records if |
|---|---|---|---|
| On any disk, synced once a second (51e5617) | not measured; one sync | Everything | The volume is restored, or the disk loses its last second with the power |
| **In memory (default)** | 352, 294, 213 | A process crash, or a clean shutdown and a reboot | |
| **On another device, synced in each commit** | 714, 511, 636 | Also a power loss | Both devices are restored together |

The figures are three alternating runs of 1,000 commits of one 200-byte record, on a loaded machine, with both files on one disk.
The two syncs are sequential: a witness that is ahead after a power loss would look like lost records.

A clean shutdown needs no witness. The next run registers a new epoch before it writes, so the controller detects an old copy by its epoch.

## When the answers suffice

The ISR and the ELR have every committed record. One disk may be lost, so two of those replicas include an intact one. But a
replica leaves the ELR when it registers as unverified, and the metadata then forgets it.

| Where to remember it | With one of three brokers absent | Problem |
|---|---|---|
| Nowhere: ask every replica | Offline | |
| In `lastKnownElr` | Online | A stock controller takes a single id there for the last leader, and elects nobody if there are several |
| **In the active controller's memory** | Online, unless a failover comes between the registration and the comparison | |

While every controller is Towline, a leaderless partition [also has them in `lastKnownElr`](../../bugs/replication/R-021-offline-after-power-loss.md).

The first version still left every partition of an absent broker offline after a power loss of all nodes. The two returning brokers
left the ISR one at a time, and the first left while the ISR was at its minimum, so it did not count. The absent one is fenced last,
and is always one of the two that count. Deferring all fencing until the last lease ends would have delayed the whole cluster by 9 s.
Instead, an ISR whose members are all silent goes below its minimum in one record. If they were alive after all, the leader expands it again.

| Event, with one of three brokers absent afterwards | 51e5617 | Now, default | Now, witness on another device |
|---|---|---|---|
| All processes are killed | Online | Online | Online |
| All nodes lose power together | Online, unsafely | Online after a comparison | Online |
| Power loss; the absent broker had left the ISR before | Online, unsafely | Online after a comparison | Online |
| Power loss; a returning broker had left the ISR before | Online, unsafely | **Offline** until the absent one returns, or an unclean election | Online |

In the last row the only live complete replica may be an old snapshot, and nothing can tell. The unclean election takes the latest
live log, so it loses nothing unless that disk really was restored. Before, it took the first live replica, which may be the lagging one.
`LeaderlessPartitionTest` runs the default column on real processes; the other columns follow from the code.

## Which log is the latest

The plan was "the longest log of the highest epoch", as in Raft. That is wrong for partitions, because a leader commits its
predecessors' records without writing one of its own. A writes r in epoch 1; B writes s at that offset in epoch 2 and fails; A leads epoch 3
and commits r with C. B now has the highest epoch and lacks r.

So if last epochs differ, the controller also asks where the earlier epoch ends in the later log. If the logs diverge, a tail is
uncommitted if

- a log without it has a high watermark beyond the common prefix;
- the other log reaches the [last epoch that could commit](#the-last-epoch-that-could-commit), so that no later leader can have committed the tail; or
- two complete replicas lack it.

A tail is also ignored if the active controller saw its replica leave the ISR no later than the other log's last epoch.
Between Towline replicas, [the matched epochs](matched-epoch.md) decide the remaining cases.
If neither tail is ruled out, the partition waits for an unclean election, which prefers a complete replica and then the later epoch.

## The last epoch that could commit

`RandomFaultTest` left a partition offline after four stock brokers had been killed one after another. Its logs are gone, but this sequence gives the offsets that were noted:
A leads epoch 1, and C fetches more from it than B. B leads epoch 2 and writes. C leads epoch 3 alone, before it has fetched from B.
The ranking assumed that C may have committed its tail. It cannot have: it was below the minimum ISR, which is also why B stayed eligible.

So no epoch has committed after the one in which any complete replica left the ISR. The active controller knew those epochs already.
A failover erases them, and that test has one every few seconds. A first attempt for [R-46](../../bugs/replication/R-046-emptied-log-waits.md) was dropped for that reason.

| Where to keep the bound | Survives | Problem |
|---|---|---|
| The active controller's memory | Nothing | Still used without ELR, and beside a stock controller |
| Each standby derives it from the log | A failover | Not a restart from a snapshot, and so not a power loss. Not built |
| A config record for each partition | Everything | Doubles the records of an outage of all brokers. Not built |
| A tagged field | Everything | Towline adds no tag to stock's formats |
| **A repeated id in `lastKnownElr` for each blocked epoch** | Everything, once the partition is leaderless | Stock brokers show the repetitions |
| The same while the blocked leader leads | Also a failover in that time | Unsafe if any controller expands the ISR without clearing the list. Not built |
| A synced leader epoch on each replica | Everything, also if the leader could commit | Stock does not sync, and drops an epoch without records when it recovers. A format and a sync in each election. [Built later](matched-epoch.md), for Towline replicas |

The repetitions cost no record and no sync. No earlier release writes any, and every controller clears the list when it elects. The registration of a stock controller cuts it back to one id.

That does not happen if all controllers are rolled back at once, and stock elects an unverified last leader only from a list of one id. Each rolled-back broker is unverified.
The first version therefore broke a rollback of a cluster that had been shut down broker by broker. Now a clean shutdown of the last leader writes no repetition.
After crashes, such a rollback needs an unclean election, as it already did once a second replica had registered. Repeating an id in the ELR instead was rejected, since stock indexes that list by broker.

| Simulated runs | Partitions that needed an operator, before | After | Failed seeds |
|---|---|---|---|
| `cascades`, 2,000 seeds with about 5,000 outages | 16 | 11 | 0 |
| Its first version, with old metadata versions and stock-like controllers, 1,000 seeds | 15 | 15 | 0 |
| `cascades`, 1,000 further seeds on the final code | not measured | 8 | 0 |
| `cluster`, 2,000 seeds | 0 | not measured | 0 |

In 10 of the first row's 11, the minimum ISR was 1 or had changed, so the last leader may really have committed alone. The other had a failover while the blocked leader led.
The simulation checks that no leader raised the high watermark in an epoch that is marked as blocked. `DivergedLogsTest` runs the sequence on real Towline and stock brokers.

## Asking stock brokers

ListOffsets reports the metadata's epoch, not the log's, and OffsetForLeaderEpoch is answered only by leaders. A Fetch with
replica id -2 beyond the log's end reports the diverging epoch, but only if `lastFetchedEpoch` is at most the log's last; otherwise it
fails with OFFSET_OUT_OF_RANGE. The probe therefore tries three epochs downward and then bisects. A log that retention has emptied can
have no epoch, so ListOffsets supplies its end. Without that, an old copy would win and offsets would be reused.

The first version sent each further question at the next 100 ms check; a scripted test of a stock broker ran out of time on it.
A response now triggers the next request.

## Results

120,000 empty partitions with three replicas on six Towline brokers and one controller, each limited to 2 processors, on one shared
machine. All brokers were killed and lost their witnesses. No partition was offline 3.0, 2.4 and 3.8 s after the last
unfencing, which was 10.9, 8.9 and 11.7 s after the first fencing.

The cluster simulation lost its operator: it used to send an unclean election, and to stop checking that partition if a disk had been lost. With
restored volumes, reboots and power losses of all brokers added, 12,000 seeds passed without one. It had one again for
[diverged logs that no answer decided](../../bugs/replication/R-008-diverged-tail-wins.md), until [the matched epochs](matched-epoch.md) decided them.

## The rules as built

A leader is the first live replica, in assignment order, of:

1. the in-sync replicas (ISR);
2. if the ISR is empty, the eligible leader replicas (ELR): those that left the ISR when it was below
   `min.insync.replicas`, and so missed nothing that was acknowledged.

If every member of an ISR stops sending heartbeats, all of them enter the ELR.

A broker that cannot verify its disk leaves both lists when it registers. That is a stock broker after any crash, and a
Towline broker whose disk is empty, damaged or rolled back, or that has [lost its witness](../../../docs/design/storage.md#data-directory) in a power loss.

### Log comparison

For a partition without a leader, the controller asks every live replica where its log ends. It elects the latest log once all of
them have answered, and they include either

- two replicas that were in the ISR or the ELR when the partition fell below its minimum ISR, or
- every replica.

One of those then has every acknowledged record, even if another lost its disk. A new active controller does not know which
replicas have left the ELR, so it may need every replica.

The questions are Fetch and ListOffsets requests with replica id -2, for up to 2,000 partitions each.

Without the ELR feature, an unverified last in-sync replica [stays in the ISR with a mark](../../bugs/migration/M-005-empty-isr-without-elr.md).
