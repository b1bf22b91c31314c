# When a voter syncs its witness

[witness-location.md](witness-location.md) has since replaced the delayed sync with a witness in memory.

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
| Sync the witness after the log, before each acknowledgement (chosen) | Covers every case |
| Sync it within 100 ms instead of 1 s | A tenth of the exposure. `towline.quorum.witness.sync.always=false` |

## Cost

`hollowmere` on an otherwise idle 32-core AMD EPYC, with voters on 14 cores and all logs and witnesses on one disk. Three
alternating runs of each, with 9 s of steady load and 2 s of saturation:

| Witness sync | Steady commit p50, ms | p99, ms | Saturation, 1,000 changes/s |
|---|---|---|---|
| Within 1 s (10c9f61) | 1.67; 1.48; 1.38 | 4.35; 4.12; 3.73 | 101; 104; 114 |
| Within 100 ms (f525150) | 1.64; 1.46; 1.32 | 4.15; 3.81; 3.29 | 107; 113; 122 |
| Always | 2.18; 1.80; 2.04 | 4.79; 4.13; 4.59 | 99; 110; 98 |

The shorter interval shows no cost. By the medians, syncing always adds 40% to the p50 and 20% to the p99, and takes 13% of the
throughput. A first comparison on a busy host had it winning all three runs, at a p99 of 10 to 17 ms; we did not trust that.

At f525150 the default was 100 ms, since the loss needs two faults on one voter. That left a known way to lose committed changes,
and the simulator passed only because it avoided those faults. Safety comes before speed, so we pay the price, and the `quorum`
scenario now lets disk faults coincide with a power loss.

## A second gap

A crash between the sync of the log and the write of the witness leaves the log ahead. The restarted voter queued the update, but
its first Fetch did not wait for it, so with a slow disk it acknowledged records that the witness lacked. Opening the directory
now advances the witness. No seed had found this, and the simulator's own sync of the witness hid it, because that wrote the worker's
state first. It now only writes back the page cache. `OutdatedWitnessTest` has both gaps.
