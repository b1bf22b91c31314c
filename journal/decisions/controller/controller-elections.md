# Whom the controller may elect

## Problem

P4 says that an acknowledged record survives any single broker failure. Reading stock's election rules against that
promise gave three places where they can lose one. The whole-cluster simulation then checked the replacements.

## The last known leader

The wait for an operator that this section chose was later replaced by a [log comparison](log-comparison.md).

When the ISR and the ELR are both empty, stock elects the last leader, even with `unclean.leader.election.enable=false`.
That replica left the ELR because it restarted uncleanly, so it is exactly the one that may have lost its tail.

| Option | Loses acknowledged records | Needs an operator |
|---|---|---|
| Elect it, as stock does | When its disk or page cache was lost | Never |
| Never elect it | Never | Also for every topic with one replica after each `kill -9` of a stock broker |
| **Elect it only if it is the sole replica** | Never, if another copy exists | When every in-sync and eligible replica restarts uncleanly |

The third is the default; `towline.controller.elect.last.known.leader` selects the first. The controller still writes
`lastKnownElr`, so a stock successor behaves as it always does.

The price is small with Towline brokers, which report their previous epoch after a crash if their disk is intact. In
8,000 seeds with 23.5 simulated hours of faults, the scenario sent 21 operator's elections although no disk was lost,
and none lost a record. The way into that state that the traces showed: a broker crashes after its registration has
committed but before it has saved the new epoch, so its next registration counts as unclean.

Considered and rejected: deriving the incarnation id from the previous epoch, so that such a restart looks like a retry.
A whole-machine rollback would then look like a retry too, and today the epoch mismatch catches it. Saving a random
incarnation id before each registration would be safe, for one more `fsync` at start-up; it is not built.

## Completing a reassignment

Moving `[1,2,3]` to `[1,2,4]` with ISR `{1,3,4}`: stock 4.4.0 completes and drops the in-sync replica 3, while 2 lags.

1. First version: wait for every kept replica. Then a partition cannot leave a dead broker while another is down.
2. Second: also complete if no *in-sync* replica is dropped. Wrong, as writing the simulation's fault budget showed: with
   ISR `{3,4}`, fencing 3 gives ISR `{4}` and ELR `{3}`, and the same record completes the move and forgets 3. One lost
   disk then loses records that the ELR would have kept.
3. Now: complete with a lagging kept replica only if nothing in sync is dropped and the ISR is at its minimum.

A new target during a reassignment is computed against the replicas that were there before it. Stock computes it against
the union, so it stops waiting for a replica that is still copying.

## The minimum ISR

Stock caps `min.insync.replicas` by the replica count of partition 0, and a broker by that of the partition itself. If
the controller's value is the higher one, it keeps a replica eligible while the leader commits without it. Towline uses
the partition's own count.

## Fencing a zone

Brokers that fail together are fenced one per step, but none of those waiting can be elected, so leadership moves once
and not through each dead replica. The first version fenced all in one step, and held the thread for 178 ms (100 of 300
brokers, 120,000 partitions) or 3.6 s (333 of 1,000, 1.2 million). The longest step is now 5 ms at the smaller size. The
total rose from 178 to 390 ms in these single runs on a loaded machine, where equal runs varied from 178 to 507 ms.
