# Failover without new messages

## Problem

Stock's commit gap is 2.2 to 3.8 s when the leader is killed, 0.4 to 1.8 s when it stops cleanly and 2.2 s when it is
paused. Nearly all of it is waiting: 2 s for the fetch timeout, and 1 to 2 s more after a split vote. We may change only
timing, and a single voter's mistake must not cost an election.

## What each change gains

Simulated: five voters and one observer under load, 0.5 ms syncs, 100 seeds a cell. Each cell is the median and worst
time in milliseconds from the failure until the observer has a record of the next leader, and the share of runs that
needed one epoch where it is not 100%. Each row but the first removes one change.

| Round trip 0.2 ms | Killed | Clean stop | Silent |
|---|---|---|---|
| All changes | 4, 25 | 4, 5 | 600, 601 |
| No suspicion on a reset or refusal | 600, 602 | 601, 603 | 600, 601 |
| No idle cadence | 4, 25 | 4, 5 | 2,027, 2,029 |
| No stagger by rank | 4, 254 (97%) | 4, 6 | 600, 817 (98%) |
| No deferral between competing rounds | 4, 25 | 4, 5 | 600, 602 |

| Round trip 30 ms | Killed | Clean stop | Silent |
|---|---|---|---|
| All changes | 169, 199 | 176, 221 | 666, 688 |
| No suspicion on a reset or refusal | 664, 691 | 696, 744 | 666, 688 |
| No idle cadence | 169, 199 | 176, 221 | 2,153, 2,191 |
| No stagger by rank | 162, 200 | 184, 243 | 663, 691 |
| No deferral between competing rounds | 171, 847 (82%) | 175, 221 | 675, 2,092 (71%) |

The model of stock 4.4 at 0.2 ms has medians of 3,107, 251 and 4,203 ms (`FailoverGapTest`, 50 seeds). Its silent figure
includes its observer's 2 s request timeouts.

The stagger matters only when the round trip is shorter than it, and deferral only when it is longer, so both stay.

## Choices

- **Recognizing the cadence.** A stock leader holds an idle Fetch for 500 ms, so a 500 ms timeout would be wrong under it.
  A follower uses the short timeout only after an empty response that came early and moved nothing, which stock never
  sends. A saturated leader is never idle, so it gives each voter one such response at the first opportunity.
- **500 ms.** It is five idle responses, and leaves the observer's 600 ms within a third of stock's gap. The silent gap is
  bound by the observer, which cannot suspect a leader before its own 500 ms long poll ends.
- **The silence timer starts when a Fetch is sent,** not at the last response. Otherwise a stall of all disks, which on one
  machine is one event, would look like a dead leader to a majority.
- **Pauses** are subtracted from the clock instead of being handled by each timer. In 20 pauses of 8 s on a follower of
  five, there were no epoch changes with either pre-vote or this rule, and 8 to 22 with neither, depending on the timing (`StalledVoterTest`).
- **Not built:** a binding Vote on a refused connection when Towline voters are a minority. It would be faster there, but
  one voter's error would depose a live leader.

## Writes on the election path

On separate machines an election took 85 ms at a round trip of 3 ms, far above the simulated figure, which charges one
delay for a whole group of writes. Each `quorum-state` write is a file sync and a directory sync, and a voter made three:
the new epoch, its vote, and the leader. It now writes epoch and vote together, and the leader 300 to 600 ms later, since
the stored vote already holds every promise. File syncs on a voter until the first commit fell from 6 to 4, and directory
syncs from 3 to 1. The gain on real machines has not been measured.

## Competing candidates

On separate machines two followers once became candidates within 5 ms. A candidate's votes leave only after its write, and
until then the others grant a competitor's pre-vote too. The table above missed it, because its syncs take 0.5 ms. With 10 ms syncs:

| Runs of 50 with one candidate; median gap | Killed, 0.2 ms | Killed, 3 ms | Silent, 0.2 ms | Silent, 3 ms |
|---|---|---|---|---|
| Before | 48; 70 ms | 46; 83 ms | 43; 608 ms | 48; 615 ms |
| A won pre-vote waits up to 50 ms for all answers | 50; 73 ms | 50; 88 ms | 50; 608 ms | 49; 614 ms |
| Also asking again after a denial that the competitor's own request overtook | 50; 73 ms | 50; 88 ms | 50; 608 ms | 50; 614 ms |

No run needed a second epoch even before, so the change costs a few milliseconds of the median to remove a rare split vote,
which costs 50 to 350 ms. Denying a second pre-vote would differ from stock's replies, and would stall a voter with a longer log
behind one that cannot win.

## Wrong guess

The voters elected in 4 ms, yet the observer's gap was 100 ms. It noticed the reset at the same instant as they did, asked
a follower that had not yet noticed, was told the old leader, and waited a full interval. Its retry now starts at 2 ms and
doubles.

## The rules as built

| Event | What a Towline voter does | What stock does |
|---|---|---|
| The leader's connection is reset or refused | Starts a pre-vote at once, 10 ms later for each voter with a lower id | Waits 2 s |
| The leader is silent | Starts a pre-vote after 500 ms, if that leader has answered an idle Fetch early; otherwise after 2 s | Waits 2 s |
| Two voters start together | The one with the shorter log, then the higher id, waits 250 ms. The winner of a pre-vote waits up to 50 ms for the remaining answers, so that only one becomes a candidate | Often splits the vote, then waits 1 to 2 s |
| The leader stops cleanly, or `towline quorum transfer` | The leader stops appending until its successor has the whole log, for at most 200 ms; the successor skips the pre-vote | Followers deny the first pre-vote |
| The leader's disk or link is slow, or the brokers cannot reach it | [Commits without that disk, or hands over](../../../docs/design/quorum.md#a-slow-leader) | Keeps the leader, unless it stalls |
| The node itself was paused | Does not count the pause toward any timeout | Times out on waking |
| A broker asks for the leader during an election | Holds the Fetch until it can name the new leader, unless its own disk is slow | Answers at once, and is asked again |

A follower grants a pre-vote only if it has lost the leader too, or the leader has resigned. Fast failover therefore
needs a majority of Towline voters, and one voter's suspicion costs nothing. A leader that pauses for longer than
`towline.quorum.suspicion.timeout.ms` is replaced, which costs one election.

A broker can learn of an epoch from a voter that then loses its disk, and it follows no leader of an earlier epoch. If it
keeps asking for 4 s and its log is a prefix of the quorum's, a voter adopts that epoch, which costs one election.

A follower installs a downloaded snapshot only if every batch has its checksum, the first is the header and the last is the
footer. Otherwise it logs the reason and asks again; the leader's next snapshot replaces a damaged one.

A 3.9 voter has no pre-vote. Towline asks it for its leader instead, and counts it as granting if it knows none. In a
static quorum with a working leader, a Vote from a node outside `controller.quorum.voters` is denied and logged, and does
not raise the epoch.
