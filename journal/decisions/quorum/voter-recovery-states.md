# Recovery as states, without clocks, and an exhaustive search

## Problem

Recovery had grown by one rule for each failing seed, to five witness statuses and five flags for each peer. One rule used a clock (W18): among
five, a voter took three answers for enough once 4 s had passed by *its own* settings, assuming that the absent voter's candidacy had
expired. `ForgottenVoteTest` gives that candidate a timeout of 60 s, and before this change it was elected without a committed record.

## Without a clock

| Option | Why not |
|---|---|
| A fixed limit on every candidacy | Still a clock, and stock does not obey it |
| Always wait for every voter | One dead voter of five would block every other's recovery, and now every reboot |
| Never vote in the next epoch, but keep acknowledging in this one | A forgotten vote is also a promise to acknowledge nothing older. The test's history needs only that |
| Move to the next epoch and treat its vote as used (chosen) | One election, and only if a voter is absent |

A candidate in epoch e has pre-votes from a majority in e - 1, or was named by the leader of e - 1. So a survey that meets every majority
sees at least e - 1. A 3.9 voter has no pre-vote, so for it only the 4 s remain. The argument also assumes that the voters who granted the pre-vote
still know e - 1; we found no way to break that with fewer than three disk losses during one candidacy, but have no proof.

A node outside the voter set skips the extra epoch. Seed 3,036 showed why: nobody adopted its epoch, and it ignored the leader for good.

## The states

`RecoveryState` has the five states and the invariant. A peer has one ordered piece of evidence in each survey, and `QuorumIntersection` is the one rule
for "enough". The statuses EMPTY and DAMAGED became INCOMPLETE; the core distinguishes three statuses, and WRITE_FAILED only tells the loader where to cut.

Three rules assumed that a missing witness is rare, and had to change once every reboot erases it:

- After a proven loss, a voter needed *current* peers. A power loss with one damaged disk would have needed an operator. Intact peers now suffice if
  all voters answer. That gives up one case beyond the promise: a detected loss together with a silent one, among three.
- A recovering dynamic voter did not vote for a current one with a longer log, which might name other voters. Two reboots of three would have stopped the
  quorum. The answer to a probe now has the log end and a hash of the voter ids.
- A voter of two waited for good if three bootstrap servers were listed, and logged that it had lost data. It now asks those servers. A dynamic quorum
  of *one* had no such rule, though every quorum that is formatted with `--standalone` was once that small.

We first meant to take every log end from probes. But a probe is answered from the published view, whose epoch may not be durable yet, and a log end counts only
with a durable promise. A current voter now describes its log only when no write is pending. `disk-loss` seed 5,170 needs that report: a voter with a long
election timeout voted for a 3.9 candidate in every epoch, and so never sent a pre-vote.

`disk-loss` seed 45,184 found an older stall: a voter reported the longest log and then lost its disk, and the others kept that log floor for good.
A later report of an empty log now replaces it.

After these changes, `quorum` seeds 0 to 49,999 pass. Of `disk-loss` seeds 40,000 to 69,999, seed 66,783 misses the deadline for progress: a forced recovery leaves one
voter, which commits faster than observers can fetch at 106 bytes a request. We first blamed that load. The cause was that a node of a dynamic quorum chased two
targets in turn: it fetched to the first high watermark to confirm the voter set, which took 20 s, and only then asked for the leader's log end, by then
offset 3,128. It now asks at the start. Any log end of that epoch that is read after the recovery began covers the forgotten acknowledgements.

The seed fails at e98c92ab, and passed from 0a32b287 on only because its run changed. With the fix applied to e98c92ab from the forced epoch on,
so that the run up to there is the same, the node is current after 20.3 s. `RebootTest` has the scripted case.

## A power loss during a voter change

The fault harness stopped all five voters while only two had the record that removed a third. Those two recovered. The others refused to vote for a log that
names other voters, so the quorum waited for an operator although every disk was intact.

The refusal guards against a voter set whose commits no surveyed voter remembers. Release 0.2.0 accepted some such sets unsurveyed, and could lose a
commit. A voter now learns the ids and addresses of the latest log's voters from the answer to a probe, and surveys them too
([bug-Q-6-restored-before-voter-change.md](../../bugs/quorum/Q-006-restored-before-voter-change.md)).

## The search

| Option | Result |
|---|---|
| A model in TLA+ | Checks the model, and the past bugs were in details that a model omits |
| Every interleaving of the real core | Estimated at 10^9 states before the first fault, from the retry states of each request. Not built |
| One schedule with a bounded number of events at any point (chosen) | About 45 times more states for each event |

The core holds callbacks and cannot be copied. A voter's state is therefore the inputs that first reached it, identified by a reflective hash, and each transition
is cached, so most steps run no core code. Two first versions did not terminate: retries piled up on a delayed link, and behind a stalled disk.

The search checks the invariant, not only its consequences, which shortens a counterexample by the election that would lose the record. With three extra
initial states, each of six planted bugs needs one or two events. The real core had no violation; [cluster-simulation.md](../testing/cluster-simulation.md#exhaustive-search) has the bounds. The search does not reach what needs
five voters, W18 included, or a dynamic quorum.

## The rules as built

A voter *recovers* if its witness is missing, untrusted or ahead, its log is damaged, a write has failed, stock has run on the
directory since, or the leader remembers it further ahead. It logs what it is waiting for, and is not ready.

**A voter makes no promise that contradicts one that it may have forgotten.** The *epoch floor* bounds the epochs of such promises,
and the *log floor* the records that committed on them.

| State | It waits for | Meanwhile |
|---|---|---|
| Surveying | The epoch floor: the epochs of enough voters | It neither votes nor acknowledges, and fetches as an anonymous observer |
| Unconfirmed | An intact log in every majority, no record on any voter, or an operator's decision | The same |
| Catching up | The log floor: the leader's log end or, with no leader, the log ends of enough voters in an epoch above the epoch floor | It acknowledges. It votes only for a log that reaches the log floor |

A log is *intact* if it has records and no sign of a loss, although it may be an old copy. One that has lost records, or was empty
when the recovery began, is marked *incomplete* in its directory until the recovery ends. *Enough voters* are:

- all of them, if every majority has an intact log;
- after 4 s: so many that every majority has a current voter, such as 3 of the 4 others among five. A stock voter counts as current.

In a dynamic quorum this must hold for the local voter set and for that of the latest reported log.

The 4 s only avoid a needless election. An absent voter can be a candidate one epoch above the others, so a survey without it puts
the epoch floor there, which costs one election. If a majority has no leader 250 ms after the survey, the recovering voter
raises the epoch itself.

So if a majority is reformatted and any voter still has a record, no leader is elected. The recovering voters log why, and
wait for [`towline quorum recover`](../../../docs/operations/recovery.md#lost-majority). The recovered voter reports that decision with a reserved
directory id in its pre-votes, which stock does not read.

A new cluster takes the same steps, in a few milliseconds once all of its voters are up. Catching up reads DescribeQuorum, so with
an authorizer each controller's principal needs `DESCRIBE` on the cluster.

A dynamic quorum of one or two can have grown unknown to its other member. Its voter therefore waits 4 s for a leader after a reboot and, if
`controller.quorum.bootstrap.servers` lists more controllers, until fewer of them are absent than it has voters.
