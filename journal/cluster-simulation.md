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
  recovering majority would not vote for the one healthy, longer log. That is a deliberate limit (docs/quorum.md), so the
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
