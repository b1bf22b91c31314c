# Where the witness lives

## Problem

The default witness was in the home directory. With one volume for both, a restored snapshot rolled the witness back with the data,
and the voter elected a lagging peer (W4). `VoterVolumeTest` showed that election on real processes before the change.

No local check can tell a restored volume on a rebooted host from a power loss: the bytes are equal. So either something survives
outside the volume, or a rebooted voter is not trusted.

## Options

| Option | Result |
|---|---|
| Refuse to start without a second device | Safe, but a swap from stock would fail on most hosts |
| No witness: recover at every start | A process restart with one of three voters down stops the quorum |
| The host's boot id in the data directory | Misses a volume that is restored without a reboot |
| In memory, unless a named directory is on another device (chosen) | A restart is free, and a reboot needs a larger quorum |

"Another device" is resolved through sysfs to whole disks, because `st_dev` alone differs between two partitions that one snapshot
covers. The directory in memory mirrors the data path, so two copies of a directory on one host share nothing.

A witness in memory is stale if the volume ran on another host meanwhile. Our first idea, a new run id at each start, needs two writes
that a crash can separate, and each such crash would cost a recovery. An id that changes only when a start finds no matching witness
detects the same cases, and an ordinary restart writes nothing. Neither detects a copy that ran elsewhere while the original stayed as it was.

A witness of 51e5617 on the data's device is moved to memory and used as a lower bound, but not trusted. Trusting it once looked harmless,
but every snapshot from before the upgrade would then be trusted again after a reboot.

The mark of an incomplete log was in the witness, where a reboot would erase it. It is now also a file in the data directory.

## What each choice costs

Time from the start of the voters to the first commit, in `RebootTest` (simulated time, default timeouts, witness in memory):

| Event | Voters started | Result |
|---|---|---|
| Every process killed | 2 of 3; 4 of 5; 3 of 5 | 14 ms; 15 ms; 25 ms |
| Power loss on all | 1 of 1, static | 2 ms |
| | 1 of 1 or 2 of 2, dynamic | About 4 s, the wait for a forgotten leader. 2 s was too short: its request to the dead host must time out first |
| | 3 of 3; 5 of 5 | 0.5 s |
| | 4 of 5 | 4.6 s |
| | 2 of 3; 3 of 5 | No leader until `towline quorum trust`, or until an empty static replacement starts |

With the witness on another device, 3 of 5 resume after a power loss (`LostDiskTest`), and each commit has a second sync:
0.5 ms at the median in [witness-sync.md](witness-sync.md). We did not measure that again.

**4 of 5 was an assumption,** which [bug-Q-7-four-of-five.md](../../bugs/quorum/Q-007-four-of-five.md) has since removed.
 A commit is on three voters, so on two of the four. It is lost if both of those were silently rolled back,
the other two lag and the third holder is the absent one. Requiring 5 of 5 would cover that, but then one machine that does not boot after a power
failure needs an operator, which is far more likely. A survey still waits 4 s for all five. A voter with a witness on a device never
makes the assumption, since for it a missing witness is already a fault.

The first version also made that assumption beside voters that had never rebooted. Two restored volumes, a minority, then lost a commit while
the third holder was absent (`twoRestoredVolumesOfFiveLoseNoCommit`). It now applies only if no voter was current at its *first* answer. Counting later
answers would let the first voter that recovers from a power loss block the other three. A stock voter's answer cannot be told from a
current one's, so a mixed quorum does not get the assumption. Of 6,000 seeds each, those that need an operator rose from 97 to 98 in `quorum`
and from 58 to 67 in `disk-loss`.

**Waits that were rare are less so.** Of 6,000 `quorum` seeds, 86 ended waiting for the operator without a wiped majority; the older journal
entry has 3 in 10,000. We read 36, all with witnesses in memory. In 22 a majority lost power before it had the cluster's first record, which looks like a reformatted majority; the scenario
starts its faults at time 0. In the other 14 a majority rebooted while the voter set was changing or named a replaced disk. None lost a record.

`towline.quorum.witness.sync.always=false` could lose commits. It now means "in memory", which is as fast and safe, and the periodic sync is gone.

## The rules as built

A Fetch is an acknowledgement and a vote is a promise. Before each, a voter records its epoch, vote and durable log end in a
*witness* file that no snapshot of its data includes. A directory that is not behind its witness is current.

The directory and its witness share a random id. A start without that witness, on another host for example, changes the id, so the
witness that stayed behind is not trusted again.

A starting voter also asks the leader, which detects a witness that was rolled back with the data only if it has led since before the loss.
