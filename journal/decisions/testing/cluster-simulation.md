# Simulating the whole cluster

## Problem

The quorum simulation checks the metadata log. P4 (records) and P5 (no wrong answer) depend on the controller, the
brokers and the log together, in windows of a few milliseconds that tests on real processes rarely hit.

## Design

`scripts/simulate --scenario cluster` runs the production consensus core, log follower, controller core, data plane and
log store on the simulated clock, network and disk. Each production thread is a queue of its own that sometimes wakes
late. The probe of a dead broker's listener is a model: the scenario replaces it by reports that are sometimes false.

Registration, heartbeats and the channel to the controller were models at first, because their production code blocked real
threads, and forwarding was absent. That hid a forwarded change that ran twice. They now take their thread, clock and connections
from a `QuorumLink`, and the simulator runs them unchanged.

| Check | When |
|---|---|
| The leader of the latest committed epoch holds every record that was acknowledged or fetched | After every step |
| A record has one offset and an offset one record, with idempotent retries | At each answer |
| An admin answer, refusals included, was true of some committed state between request and response | At each answer |
| Every node's image equals an independent replay. This covers the leader, which publishes its pending image without replaying | At each image |
| The leader is in the ISR and not fenced; ISR and ELR are disjoint subsets of the replicas | At each record |
| Every partition takes and serves new records, and every replica rejoins with all records | After the faults stop |

The history is kept record by record, which the immutable image makes free. With one state per batch, an answer that
depends on an earlier operation of its own batch would look wrong.

## What it found

The first 8,000 seeds had five failures, and none was a bug in the controller or the data plane.

- Two lost records: a data directory was rolled back, and a power loss then dropped the witness's unsynced page. That is
  the documented limit of the witness. The scenario now syncs the witness before a rollback, as the quorum scenario does.
- Three stalled in dynamic quorums, and so did 3 of the next 40,000 seeds. A first guess, that a change to recovery had
  removed the cause, was wrong: any change shifts what a seed does. In those three, every witness was lost and the
  recovering majority would not vote for the one healthy, longer log. That is a deliberate limit (docs/design/quorum.md), so the
  scenario now follows the runbook there, counts it, and then requires progress.
- Earlier, one seed of 300 stalled because a wall clock jumped back and the broker refused the producer's timestamp as
  more than an hour ahead. That is the specified behavior; the producers now use an old timestamp.

At 7777fdc, 50,000 further seeds (154 simulated hours, 9.1 million acknowledged records) had one failure, in the quorum:
seed 125329 lost committed metadata. A lost write stayed latent on one of three voters until a power loss, and by then a
second voter's disk had been rolled back. That is a damaged majority, which the fault injector does not intend, but the
quorum elected the third voter's shorter log instead of waiting.

## The checks can fail

`PlantedClusterBugTest` compiles each bug into a copy of the production code.

| Bug | First failing seed at c1f30ba |
|---|---|
| Answer without confirming leadership | 20 |
| Answer before the commit | 0 |
| Trust a broker that lost its disk | 31 |
| Keep every former ISR member eligible | 17 |
| Elect outside the ISR | 5 |
| Complete a reassignment at once | 39 |
| Commit below the minimum ISR | 3 |
| Fetch before the follower's `fsync` | 0 |
| Acknowledge without the followers | 0 |

## Not covered

Consumer groups, retention, compaction, several directories per broker, and stock brokers. One data directory is lost at
a time. A seed that loses disks cancels no reassignment, since a cancellation may drop the second copy on purpose; and if
it needs an operator's unclean election, the record checks of that partition end there, which the run counts.

## The simulator as built

### Scenarios

| Scenario | Production code that it runs |
|---|---|
| `quorum` | The consensus core, its disk worker, and the real log, snapshot, `quorum-state` and witness files, for 1 to 5 voters with spare controllers and an observer |
| `disk-loss` | The same, with the faults [aimed at recovery](#faults) and 3 to 7 voters |
| `cluster` | The same, with the controller and the brokers' registration, heartbeats, controlled shutdown, forwarding and partition replication under producers, consumers and admin requests |
| `transactions` | `cluster`, with both coordinators, producers of `transaction.version` 2 that exit or are replaced, and `read_committed` readers. It checks atomicity, aborted reads, fencing and hanging transactions |

Threads, sockets, frame encoding and the observer fan-out are not simulated; the [fault harness](../../../docs/design/fault-harness.md) covers them.

A fifth of the `quorum` runs mix in a model of stock 4.4 or 3.9 voters, and any run may have a stock observer. The model has
stock's timers and rules for granting, and fails the run on a message that would halt a real stock node. It was written from
stock's source, shares Towline's log code, and votes in static quorums only.

### Faults

Each run draws a subset. Faults come at random times, and also within milliseconds after a node changes its epoch or vote.

| Kind | Faults |
|---|---|
| Process | Kill, clean shutdown, pause, power loss on one node, several or all, crash between two file operations, slow state machine |
| Network | Partition, one-way partition, one failed link, loss, delay spikes that reorder, connection resets |
| Disk | Stall, failed sync, full disk, lost write, torn write, bit flip, truncated file, wiped or restored directory, restored volume on a rebooted host, lost witness on one node or on all, wiped majority |
| Slow machine | Slow disk, slow link, silence toward all nodes or toward the other role; once or flapping |
| Machine, in `cluster` | Slow disk, slow link or silence, once or flapping. Afterwards no broker may stay suspected |
| Operator | Wall clock jump, leader transfer, voter addition and removal, auto-join, upgrade to `kraft.version` 1 |

Faults that lose data stay within what is promised: a minority of voters at a time, no stock voter, and none of the
[limits of the witness](../../../docs/design/quorum.md#limits). The exception is the wiped majority, in about one of eight runs: the quorum may
then wait for an operator, but no leader may lack a committed record.

Independent faults rarely hit the few disks that hold a record. `disk-loss` therefore chooses its victims in two more ways,
within the same limits:

- **Sequences.** It cuts the leader off from most followers or stalls its disk, damages the follower with the latest log,
  reconnects another, holds back the best follower's Vote requests, and takes the leader's disk or power. Steps are delayed,
  swapped, repeated and left out at random.
- **Triggers.** A voter loses its disk right after it has acknowledged an uncommitted record, voted, committed or answered a
  recovering voter, or when another has just recovered. Meanwhile single links and message types are delayed for seconds.

In both scenarios, half of the runs keep the witnesses in memory, where a power loss erases them, and a quarter give each voter its own timeouts.

### Checks

| When | Check |
|---|---|
| A leader advances its high watermark | The record is of its epoch, and a majority of the disks has synced it |
| A node becomes leader | No node has led that epoch, and its log holds everything committed |
| A node grants a vote | It has granted no other in that epoch |
| A node delivers records or a snapshot | They continue its history without a gap, equal every other node's, keep the order of the appends, and are committed |
| A node starts | It reports damage only if its disk has had a fault; crashes and power losses are none |
| An observer is sent records | They are committed |
| A topic is created or deleted through a broker | No request takes effect twice or is refused for its own effect, and the broker has the topic that it confirms. A quarter of the controllers lack the [epoch fence](../../../docs/design/controller.md#admin-requests), as stock ones do |
| A broker lists an end offset, or refuses a position or a sequence | The answer accounts for every record that clients knew of, also on a broker that only clients can reach |
| A partition has a leader | Its log has every acknowledged record, also after one broker's volume was wiped or restored and all brokers lost power. No run uses an unclean election |
| The faults have stopped | Within 60 simulated seconds every node has recovered and delivered a new record |

If the healthy voters are no majority and the quorum is [waiting for an operator](../../../docs/design/quorum.md#recovery), the run follows the runbook for a lost majority, and then
applies the same checks. It ends instead if a wiped majority has left no log with every committed record.
In `disk-loss`, once the faults have stopped, the load pauses while more than 100 records are uncommitted.

`PlantedBugTest` shows that the checks can fail. It compiles 17 one-line bugs into private copies of the core, such as
acknowledging before `fsync`, committing an old epoch, voting twice and voting on an empty disk. Random seeds catch each
as a safety violation. `StalledVoterTest` does the same for pre-vote: 20 pauses of 8 s cause no election, and cause several
once pre-vote and the clock's allowance for pauses are both removed.

### Exhaustive search

`--search N` runs the real core and disk worker of three static voters on a deterministic schedule, and tries every sequence of N
events. It starts from four states: converged, a lagging follower, a deposed leader, and an acknowledged record that has not committed.

| Event | Choices |
|---|---|
| On a voter | Append, expiry of all its timeouts, disk stall, restart, reboot, wiped disk, restored directory, restored volume. One voter at a time loses data |
| On the network | One node disconnected, one node or one link delayed, or no fault |

An event can come whenever all voters wait for a timer, and `--preemptions` of them between any two messages or disk writes.
After every step the search checks that an epoch has one leader, that a leader has every commit, and the
[invariant of recovery](../../../docs/design/quorum.md#recovery): no majority may acknowledge below an elected epoch, or vote without a committed record.
States are compared by a 64-bit hash of the core's fields, with timers reduced to expired, short or long. Files, snapshots, voter
changes and stock voters are left to the seeds.

| Events | Preemptions | Quorum states | Voter states | Violations | Time on 4 threads of a busy host |
|---|---|---|---|---|---|
| 2 | 2 | 0.70 million | 185,000 | 0 | 23 s |
| 3 | 0 | 5.4 million | 802,000 | 0 | 205 s |

`RecoverySearchTest` runs 2 events, and 1 with a preemption. It also plants six bugs in recovery, and the search catches each.

### The long run

Seeds from 0 at commit cabde00, on AMD EPYC virtual machines. None failed.

| Scenario | Seeds | Simulated hours | Faults | Elections | Core-hours |
|---|---|---|---|---|---|
| `quorum` | 1,000,000 | 2,638 | 15.9 million | 3.3 million | about 2 |
| `disk-loss` | 1,000,000 | 3,038 | 10.0 million | 4.4 million | about 2.5 |
| `cluster` | 100,000 | 310 | 1.0 million | 317,000 | about 1 |
