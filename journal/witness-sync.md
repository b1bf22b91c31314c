# When a voter syncs its witness

## Problem

`quorum` seed 851,047 at fb7660a lost a committed record. The leader synced offset 15 and lost power, which dropped the
unsynced update of its witness. While it was down, its log was cut inside the batch at offset 12. That looked like a torn write,
the witness did not contradict it, and a lagging voter elected it. The seed damaged a second disk too, but that played no part:
one voter of three is enough.

The limit was documented. The simulator stayed inside it by syncing the witness before each disk fault, but could not do so
for a node that was already down.

## No check at start-up covers it

Take two histories with voters A, B and C, where C lags.

1. A and B sync record r, and it commits. A loses power, the update of its witness, and r.
2. A loses power just before it writes r, and r does not commit.

If r was lost as a lost write or to a restored copy, A's files are the same in both, byte for byte, and so are C's. With B down, A and C
must elect a leader in the second history, since a power loss needs only a bare majority, and must not in the first. So either
something else is durable before A's copy counts, or no voter may trust its log after a power loss.

## Options

| Option | Result |
|---|---|
| Recover after every power loss | One voter down and one power loss stop a quorum of three |
| Treat every torn tail as damage | The same whenever a write is torn, and a lost write leaves no torn tail |
| Record the preallocated size of the segment in the witness | Catches this seed's truncation, but no lost write or restore. Each trim and roll would have to update the witness first. Not built |
| Sync the log and the witness in parallel | An ordinary power loss can leave the witness ahead, so being ahead by one sync proves nothing. Not built |
| Sync the witness after the log, before each acknowledgement | Covers every case. A switch, `towline.quorum.witness.sync.always` |
| Sync it within 100 ms instead of 1 s (the default) | A tenth of the exposure |

## Cost

Five processes on one virtual disk of a busy host each wrote 150 bytes and synced, every 5 ms, with a second write and sync in
every other round. The time until three had finished, in microseconds, in two runs of 1,500 rounds of each kind:

| | p50 | p99 |
|---|---|---|
| Log only | 1,156; 1,077 | 1,863; 1,890 |
| Log, then witness | 1,998; 1,851 | 4,663; 2,901 |

`hollowmere` on that host was too noisy to show it: the steady commit p99 was 15.4 to 16.9 ms without the switch and 10.1 to
12.6 ms with it.

The switch is off because it needs two faults on one voter, and the likeliest pair, a device that drops synced writes when the
power fails, also takes the witness unless that is on another device.

## A second gap

A crash between the sync of the log and the write of the witness leaves the log ahead. The restarted voter queued the update, but
its first Fetch did not wait for it, so with a slow disk it acknowledged records that the witness lacked. Opening the directory
now advances the witness. No seed had found this, and the simulator's own sync of the witness hid it, because that wrote the worker's
state first. It now only writes back the page cache. `OutdatedWitnessTest` has both gaps.
