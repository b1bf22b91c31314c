# Handing over from a slow quorum leader

## Problem

Every metadata change crosses the leader's link several times. With 100 ms of delay or 5% loss there, a small change took
0.6 to 0.9 s instead of 50 ms (p99), and no timeout ever expired. A leader that reaches only the voters passes check-quorum too.
The leader sees the same late answers whether its own link is slow or the whole network.

## Options

| Option | Result |
|---|---|
| Hand over when commits are slower than they were | Not built. A slow network costs one handover for each voter, and the successor is a guess |
| The kernel's retransmission counters | Not built. They are outside the deterministic core, and say nothing about a successor |
| Voters probe each other always | Not built. Loss shows only at a high probe rate, and an idle quorum of three is allowed 150 events a second |
| **Voters probe each other while the leader sees delays** | Chosen. It adds the time to the first late Fetch |

Each voter computes its round trip to the nearest majority. One slow node raises only its own value, and a slow network raises all.
The value travels in unused fields of the probe *request*, so every response stays stock's. A median hides loss, so each
500 ms interval keeps its maximum, which [the leader no longer uses for itself](#load-is-not-a-slow-link). The leader must be slow in four of five intervals, which one pause cannot cause.

For the brokers, the evidence is positive: a broker that gets no answer asks the other voters for the leader, and a stopped one does not.

| Simulated, 100 seeds, 3 voters | A probe every 10 ms | Every 5 ms |
|---|---|---|
| 5% loss at the leader: median and worst time to the successor's first record on a broker | 3.0, 7.0 s | 2.8, 4.5 s |
| 2% loss at the leader | 5.7, over 20 s | 3.8, 8.3 s |
| 2% loss everywhere: runs with a useless handover in 20 s | 6 | 0 |

If the delay follows the leadership, as under a load that saturates any leader, a backoff that doubled from 30 s allowed 21 handovers in an
hour among three voters. One that quadruples from 60 s allows at most 12.

## On separate machines

Three controllers on 2 cores each, and 30 brokers on three 8-core machines, one for each rack. 3,000 partitions, 3,000 records a second,
and 40 config probes a second from `bench/fleet`. The virtual network is tunnelled, and processors vary. Each fault lasts 12 to 18 s.
A cell is the p99 in milliseconds until the last broker has a probe, from 5 s after the fault's start, for each of the alternating runs.

| Fault at the leader | Handover after | Towline | Stock 4.4 |
|---|---|---|---|
| None | | 56, 63, 53 | 235, 103 |
| Disk at 50 operations a second | None | 48, 65, 49 | 2,926, 3,546 |
| Disk frozen | 2.1 s | 38, (958), 41 | 9,182, 9,234 |
| 100 ms of delay | 2.4 to 2.5 s | 35, 37, 45 | 1,387, 1,686 |
| 5% loss | 2.7 to 3.2 s | 39, 35, 50 | 1,648, 1,424 |
| No route to the brokers | 1.9 to 2.0 s | 37, (975), 43 | 11,370, 10,191 |

Stock's figures for the frozen disk and the missing route only reflect the fault's duration. Stock was still warming up before the first
fault (705 and 1,140), so its healthy figure is from between two faults. Its third run is left out, because the loss could not be removed in time.

For the same reason, one voter still had 5% loss for the figures in parentheses. They show a weakness: **a handover for a stall or for the
brokers does not know the successor's link.** It chose the lossy voter both times, whose backoff then kept it as leader for 15 and 19 s. The report that
would prevent this is complete 1.5 s after a survey starts, and a stall starts none.

## A silent leader

Simulated: five voters, of which the leader and one more go silent under load, 100 seeds. Each cell is the median and worst time in
milliseconds until six brokers have a record of the successor. Each row but the first removes one change.

| | Brokers sync in 0.5 ms | In 200 ms |
|---|---|---|
| All changes | 595, 611 | 596, 610 |
| One idle response for each voter, not one a second | 605, 2,084 (43 runs above 1.5 s) | 607, 2,083 |
| The search waits 100 ms for a silent voter, not 10 | 686, 700 | 687, 700 |
| A broker syncs `quorum-state` before it fetches | 596, 611 | 870, 909 |

On the machines above, the leader and one rack were paused for 12 s, 1 s into 2,000 moves. The successor was active after 0.50 to
0.60 s, the last live broker followed it after 0.63 to 0.78 s, and it suspected the rack after 1.15 to 1.24 s. The floor is 1.1 s: the suspicion
timeout of 500 ms, and then the 600 ms for which the old leader's leases may last. The longest produce latency was 3.0, (4.6) and 2.8 s,
against stock's 24.8 and 26.1 s. That misses the aim of 2 s; the part after the suspicion, which includes the producers' timeout of 1 s, was not broken down.

Heartbeats, AlterPartition and queries leave the dead connection when the broker learns the successor. One wait remains: a forwarded
change that the log shows as possibly applied waits 1 s for the old leader's exact answer. A shorter wait would only return the error sooner.
A suspicion timeout below 500 ms would not reach the brokers sooner, because their long poll takes 500 ms.

## Load is not a slow link

With 1,008 brokers, the maximum caused three needless handovers ([Q-800](../../bugs/quorum/Q-800-load-causes-slow-link-handover.md)).
The machines are virtual, with 8 cores and a tunnel in user space. Processor times are from the last 3 s before each handover.

| Leader | Its maximum | The successor's | Its median commit | Processor time stolen by the host | Its packets a second |
|---|---|---|---|---|---|
| Voter 2 | 107 ms | 22 ms | 27 ms | 45 to 62% | 11,000 to 36,000 |
| Voter 4 | 73 ms | 23 ms | 10 ms | 51 to 64% | 17,000 to 27,000 |
| Voter 1 | 76 ms | 20 ms | 8 ms | 22 to 42% | 27,000 to 36,000 |

The link was not full: these leaders moved at most 50 MB/s, and a follower 260 MB/s. Single probes were not recorded. The median commit, which
covers a longer period, contains a round trip and a sync, so the shortest round trip was very likely far below the threshold of 50 ms.

| What the leader counts in each interval | Result |
|---|---|
| The longest round trip | Counts every wait for a processor. Hands over in all six simulated cases of load |
| The shortest alone | Not built. It cannot see loss, which leaves most probes fast |
| The shortest, and any of 200 ms or more, TCP's least retransmission timeout | Not built. A stall of the whole machine for 200 ms would count as loss |
| **The shortest, and for one of 200 ms or more, how long probes to other voters overtook it** | Chosen. Loss stops one connection, and a stall stops all. No handover in the six cases, 100 seeds each |

| Simulated, 100 seeds: median and worst time to the successor's first record on the brokers | The longest | Chosen |
|---|---|---|
| 100 ms of delay, 3 or 5 voters | 2.6, 2.7 s | 2.6, 2.7 s |
| 5% loss, 5 voters | 2.8, 3.9 s | 2.8, 3.9 s |
| 5% loss, 3 voters, where both connections often wait at once | 2.9, 5.0 s | 3.6, 7.5 s |

Load that really drops packets, or keeps a queue of 50 ms from ever draining for 2 s, still looks like a slow link. The backoff bounds that.

The other two reasons do not judge by a maximum of short delays, and neither occurred in that run. `disk_stall` needs one write of 2 s, and the
longest sync of any voter took 147 ms. `unreachable_for_brokers` needs a second in which no absent broker reaches the leader, so a leader that still reads some of their requests stays.

## Wrong guesses

- **A slow disk needs a handover.** It does not: the leader commits on its followers' disks, and a successor would need the same ones.
- **Every voter knows the short timeout.** The leader counted its one idle response as sent when it decided on it, although an append or
  a commit could still fill that response. Under steady load no second one came.
- **The named successor wins.** The refusal of a parked Fetch can overtake EndQuorumEpoch, and the lowest id then campaigned first.
  Under loss, a handover that waited 200 ms for its successor also needed a second epoch; with 500 ms, none of 400 did.
- **A handover from a stalled disk is free.** It delayed probes by 570 to 700 ms. The old leader held the brokers' Fetch until it could name the
  successor, whose BeginQuorumEpoch waited behind a vote that could not be stored. It now answers at once, and the longest probe takes 60 to 89 ms.
- **A broker must ask a voter twice to count.** A stock broker asks one random voter every 2 s, so the handover took 18 s instead of 4.

## The rules as built

| `reason` | Condition |
|---|---|
| `slow_link` | For 2 s, constant delay or loss makes its round trips to a majority twice as long as another voter's, and 50 ms longer (`towline.quorum.slow.leader.threshold.ms`). That voter's disk writes must be as short |
| `unreachable_for_brokers` | For 1 s, more brokers ask another voter for the leader than fetch from it |
| `disk_stall` | One write takes 2 s (`towline.quorum.disk.stall.timeout.ms`) while the others commit. A disk that is only slow moves nothing, because the leader commits on its followers' disks |

Nothing moves if all voters are equally slow, if the brokers have stopped, or for a short pause. A node that has handed over replaces no
slow leader for 1 minute. Each repetition makes that four times as long, up to 64 minutes, and the node waits a sixteenth of it before
its own next handover. The leadership does not return by itself.

While a majority answers the leader late, or a broker searches for it, the voters send each other up to 200 probes a second. A probe is a
Fetch in epoch 0. Stock voters answer probes but report nothing, so only a Towline voter takes over for the first two reasons. A leader
that reaches half of the brokers keeps the leadership, and so does one whose link is slow only toward the brokers: use
`towline quorum transfer`. If a second voter has a slow link, a handover for the last two reasons can choose it, and it then hands over in turn.
