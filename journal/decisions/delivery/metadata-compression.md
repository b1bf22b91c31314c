# Compressing the metadata log

## Problem

With 300 brokers behind a 1 Gbit/s link, a burst runs at the link's rate (see [observer-fan-out.md](observer-fan-out.md)).
Only fewer bytes can shorten it. Stock never writes compressed metadata batches, but its reader decompresses them.

## Measurements

Three voters in network namespaces, each behind a 1 Gbit/s token bucket; 300 observers, 30,000 partitions, one burst of
30,000 records, 200 probes/s. One run each, on a busy machine: the link decides these figures, except the last commit p99.

| Variant | MiB sent | Burst visible | Probe commit p99 | Probe propagation p99 | 30,000 new partitions visible |
|---|---|---|---|---|---|
| No compression | 1,269 | 11,271 ms | 79 ms | 721 ms | 9,790 ms |
| zstd on batches from 4 KiB | 737 | 6,581 ms | 143 ms | 438 ms | 1,934 ms |
| zstd from 512 B, and a 30 ms linger while brokers lag | 339 | 3,200 ms | 272 ms | 311 ms | 2,003 ms |

The threshold and the linger were changed together, so their separate gains are unknown.

## Wrong guess

Large batches shrink 3.5 times, so the first version was expected to give that. It gave 1.7. Half of a burst is
completions, which 300 brokers send a few at a time, and a controller without a linger gives each request its own batch.
Those were too small to compress. Holding a batch open costs no propagation time while the brokers are behind anyway. It
does delay the commit, so it applies only with compression on and only during a backlog.

## What stock can read

The first version also had a defect that no benchmark would show. Stock rejects a record that is longer than the
compressed batch around it, halts, and halts again at each start, because the batch is in its log by then. One long,
repetitive configuration value would have stopped every stock broker. Such a batch is now left uncompressed. lz4 is not
offered: stock's reader fails at its block boundaries.

The linger had a second such defect, which was released. Each record took the time of its own operation, and stock halts on a
timestamp delta other than 0. It needs a backlog, which the test below never has; an experiment with a linger in a mixed quorum
found it. A batch now has the time of its first record. In a reduced `mixed-towline-leader` with compression on, the stock 4.4.0 voter
halted under fb7660a and passed under 77ad22d.

`MetadataCompressionTest` runs a broker of 4.4.0, 4.0.2 and 3.9.1 under a compressing Towline controller, including the long
record. It then starts that release's controller on the compressed log and restarts the broker from its own copy.

## Choice

`towline.controller.compression.enable`, off by default: the bytes differ from anything that stock writes, so a future
stock release need not keep reading them. Enable it when the leader's link limits a burst. Snapshots are not compressed.

## The default among Towline nodes

On 99 real Towline brokers, compression alone shortened a rebalance from 5.5 s to between 1.6 and 2.1 s. With stock brokers it gained
nothing, since they are limited by applying. It is therefore on while every registered node is Towline. It does not wait for a backlog: the
first batch of a burst is then small too, and compressing costs the leader about 1 ms for 1,000 records. The linger is gone, because
[completions now share batches](../controller/controller-admission.md).

## Thresholds in bytes

Compression by default made snapshots rare: 725,000 quota records took 2.5 MB, far below the threshold of 20 MiB, and a restarted
broker replayed them all. The snapshot scheduler bounds replay work, so it now counts uncompressed bytes, after the listeners have run.
The replay queue, the forwarder's retained batches, retention and the snapshot refresh bound memory, disk space or traffic, for
which the stored size is right. The early snapshot offer counts records.
