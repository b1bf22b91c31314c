# Recovery of a voter with an old or empty disk

The later form of this design is in [voter-recovery-states.md](voter-recovery-states.md) and
[witness-location.md](witness-location.md).

## Problem

Stock lets a reformatted voter vote and acknowledge at once, so one lost disk and one stopped leader lose committed
metadata. The fix must work beside stock voters, with stock's messages only.

## Options

Each simpler rule was planted in a copy of the core and run against random seeds.

| Rule | Result |
|---|---|
| No recovery; only ask the leader at start-up | A leader lacks committed records by seed 41 |
| Survey epochs, then vote | The same, at seed 41 |
| Both floors, but acknowledge during the survey | Two histories for one offset, at seed 8,175 |
| Epoch floor, then log floor (chosen) | No violation in [the long run](../testing/cluster-simulation.md#the-long-run) |

The marker for "recovering" is a status in the witness, not a file in the directory. A missing witness already means
recovering, so no crash or restore can drop the marker and keep the doubt.

## Additions that the first design lacked

- **A recovering voter marks its answer to a probe** with BROKER_NOT_AVAILABLE. Without that, the shortcut for five voters
  cannot tell which answers come from nodes that have forgotten too.
- **A Vote request can be stale evidence.** A leader's binding request predates everything that it appended. Only a
  pre-vote in at least the answered epoch, or a binding request above it, gives a log end.
- **A candidate stops counting votes at its deadline in real time,** pauses included, because the shortcut relies on that.
- **An old dynamic log has an old voter set,** so a survey of it may miss the voters that hold the data. A recovering voter
  first fetches the leader's committed log anonymously. With no leader, it does not support a healthy candidate whose
  longer log it cannot see.

The last rule trades availability for safety. About 3 in 10,000 random runs end waiting for `towline quorum recover`; in
each, the voters that were not recovering were no majority. The simulator then runs that command and requires progress. Dropping the rule would risk data only if a disk were rolled
back across voter changes under the same directory id. We kept it because that loss would be silent.

A cluster run in which two of three voters were damaged, beyond what is promised, showed that the survey of log ends then
loses committed records without a word, although both voters knew of their damage. A voter with proof of a loss now neither
uses nor feeds that survey unless every majority includes a healthy voter.

## Bugs that the simulator found

| Found at | Bug |
|---|---|
| 1 in 70 seeds | A leader that removed itself stayed resigned for ever: its successor sends it nothing, and it did not ask |
| 1 in 15,000 | The anonymous catch-up chased a moving high watermark, and never ended on a slow link |
| 1 in 170,000 | Two recovering voters that had both taken the shortcut never probed each other, so neither accepted the other's log end |
| 1 in 40,000 | By its source, stock 4.x resumes a lost candidacy after a restart even if it has fetched from the winner. The usual INVALID_REQUEST then halts it unless the response names a leader, so Towline denies without an error. Seen on the model only |
| 1 in 1,000,000 | The upgrade to `kraft.version` 1 used the directory id that a voter had reported before its disk was replaced |
| 1 in 500,000 | The state machine wrote a snapshot with the id of a download that was not yet installed. The node then served one file with the other's size, which halts stock |

## Forced recovery

Rewriting the voter set on every node offline would give several logs the same position with different content.
`towline quorum recover` changes one node instead, by appending a record in a far higher epoch. That log then wins every
election, and the ordinary divergence check repairs the others. The same step serves a lost majority and changed host names.

## An epoch that only a wiped voter knew

One of 100,000 cluster seeds made no progress. A candidate told two brokers of epoch 2, no other voter heard of it, and its
disk was wiped. It recovered in epoch 1, which the survey showed to be safe, and the leader of epoch 1 stayed for good. The
two brokers ignore a leader of an older epoch, as stock's do. A recovering voter now starts in its witness's epoch, which
costs one election in that rare case. Letting an observer return to an older epoch would also cover a lost witness, but
not stock brokers, and would end the rule that a node's epoch never decreases; we did not build it.

That left the case of a lost witness. Now a voter adopts the epoch of an observer that keeps asking for it. Adopting at the
first request, as textbook Raft does, would let one stray Fetch depose a leader, where stock changes nothing. The observer's
log must be a prefix of the voter's: otherwise a quorum that was formatted again would reach the brokers of its predecessor.

## A reformatted majority

In 0.1.0 an empty disk proved nothing, because a voter that starts late looks the same. Two reformatted voters of three
therefore elected the survivor, however far it lagged. The missing observation: a record exists only after a majority has
finished recovering. So if a majority has no records while some voter has one, a disk was lost.

| Option | Why not |
|---|---|
| Treat an empty voter that sees records as damaged | It then needs *healthy* peers, so a swap of all stock voters with one replaced disk would need an operator |
| Flag an incomplete log in the answer to a probe | The flag and the log end arrive in different messages, and a peer can be wiped between them |
| A voter with an incomplete log reports it as empty (chosen) | A reported record then proves an intact log in the same message, with no new field |

The tests for this found three more ways to lose committed records silently:

- A reformatted majority acknowledged a deposed leader, which never needs a vote. Hence the condition on acknowledging.
- A reformatted voter that had fetched part of the log looked intact after a restart. Hence the witness status `EMPTY`.
- A failed write replaced the status `DAMAGED`, and the next start had no proof of the loss.

The waiting voters must learn that an operator has decided. Running a command on each of them would have broken the
released runbook. Recognizing the forced epoch by its remainder modulo 1,000 would be wrong for one ordinary epoch in 1,000.
The recovered voter instead puts a reserved directory id in its pre-votes, for as long as the forced record ends its log.

## A "torn write" that was not one

About 1 in 10,000 crash sequences reported damage after a power loss, and we blamed the detector of torn writes. The
detector was right. A process had been killed between a truncation and its sync. The next one saw the short file, appended,
and lost power: the new sectors had reached the disk, the truncation had not, and removed batches followed new ones. The
first write after opening a log now syncs the file first.

The simulator had no check against false reports of damage, since a needless recovery breaks no promise. It can make a
quorum wait for an operator, though, so it has one now. That check failed at 1 seed in 40,000: a snapshot replaced a longer,
diverged log, and a power loss undid the unsynced update of the witness, which then contradicted the next batch's epoch.

Seed 2,358,175 then lost the write of `quorum-state` instead of a log write. The node refused to start, as documented, and the
simulator counted that as a failure. It now follows the runbook and replaces that disk, but only if the disk has had a fault.

## Log ends that were too early

Seed 620,569 of a million lost a committed record. The survey accepted any log end that a peer reported after the recovering
voter's start, on the argument that the leader's own end covers every forgotten acknowledgement. But the leader can lose the
record too. Voter X acknowledges a record and is wiped; Y reports a log without it, then fetches it; the leader commits on X's
remembered offset and Y's; the leader loses the record; X votes for a log that matches Y's old report.

The seed needed two damaged disks of five. Writing the history down showed that **one wiped disk of three** is enough, because
a leader with a stalled disk commits on its followers alone, and a power loss then takes its copy. No random seed had found
that. `ForgottenAcknowledgementTest` has both histories.

| Option | Why not |
|---|---|
| Keep each peer's highest report | Y need not report again |
| Ask twice: first whether anyone leads, then for the log ends | A log end arrives in the peer's own request, which has no field to show that it was sent after the first round |
| Count the leader's own disk in every majority | It gives up commits during a disk stall, and does not cover a second damaged disk |
| Count only log ends from an epoch above the epoch floor (chosen) | As in Paxos, a voter in a later epoch acknowledges nothing more in an earlier one, however late its message arrives |

With no leader, nothing else raises the epoch, so the recovering voter does. It first asks every voter whether it leads, or a
voter that cannot reach the leader would depose it. One `disk-loss` seed of 500,000 showed that this must include a leader that
its old voter set lacks. That rule alone waited forever for a leader that had removed itself and stopped, because its followers keep
naming it; a follower's pre-vote now ends the wait. A start with no witnesses and no leader takes 250 ms longer. A new cluster
does not, because its floor is epoch 0. Its last voter often sees epoch 1, though, and now has to recover through the leader.
A driver test that stopped the leader right after the first commit then hung in 2 of 14 runs: that voter was still waiting out the
100 ms between its requests. A new leader now ends that wait, and the voter recovers 4 to 24 ms after the first commit.

## A forced recovery on a stock voter

Seeds 666,076 and 716,566 made no progress: the operator recovered a stock voter's directory and started stock on it, which does
not send the reserved directory id. Inferring the decision from the epoch was rejected above, because its error loses data
silently. The command and the runbook now say to start that one controller with Towline, and the simulated operator does so.

## A denser search

Losses at one seed in a million mean that the next design error goes unseen, so the `disk-loss` scenario aims its faults. The
measure was how often it lost a record with the survey that trusted early log ends.

| Faults | Failing seeds |
|---|---|
| `quorum`: independent faults | 1 of 917,000 |
| A disk loss right after an acknowledgement, vote or commit, each with its own probability; slow links | 0 of 12,000 |
| One such trigger at a time; links that are blocked and heal one by one | 0 of 16,000 |
| Also sequences: cut off followers, damage the best follower, reconnect one, damage the leader | 4 of 100,000 |
| The sequences also stall the leader's disk, and hold back the best follower's Vote requests | 28 of 20,000 |

More losses alone did not help: they use up the minority at harmless moments. A history needs about five coincidences, and
only choosing each victim from the quorum's state makes them likely. The price is a bias toward histories like the known
ones, so the triggers stay in half of the runs, and `quorum` stays as it is.

It found that a voter was ready before its witness said so. A crash then made it recover again, after the next disk had been
damaged, and the quorum waited for an operator. Delaying the whole end of the recovery until that sync made a new voter fetch
anonymously for one more round; now only the log line and readiness wait.

Its seed 56,018 at f802ec7 lost records with one damaged disk. Replacing a voter of three passes through a set of two. A bit flip cut the
leader's log back to that set, and the other member lagged there too, so the survey was complete without the voter that had been added
and held the commits. We had documented this as a limit of small quorums, and missed that every quorum of three is once that small. From three
voters on, any change needs a second old member, whose log then shows it. A voter that knows of a loss no longer trusts a survey of two.
The same seed then deleted that voter's witness, and failed again. Distrusting every survey of two would stop the swap of a real quorum of
two, so without proof the voter waits only if its bootstrap servers name a third controller.

Seed 133,962 only overloaded the quorum: the workload appended three times as fast as the smallest Fetch size replicates. Once the faults
stop, this scenario now limits the uncommitted records to 100.
