# Bounding the backlog of small changes

## Problem

Only bulk requests were paced. The controller commits 100,000 small changes a second, but a link of 650 Mbit/s carries about
5,000 a second to each of 300 brokers. On six machines, 130 s of saturation left the brokers 60 to 105 s behind. The log is one
queue, so a fencing would have waited as long.

## Options

| Option | Verdict |
|---|---|
| Stop while the oldest undelivered batch is older than a limit | Rejected by arithmetic. Admission is 20 times faster than delivery, so 250 ms of it is 5 s of backlog before the signal appears |
| Put small changes under `BulkPacer` | Rejected. Its window counts every byte, so an ISR shrink, which unblocks `acks=all` producers, would wait behind a zone failure or a rebalance |
| A fixed window in bytes | Rejected. Saturation on loopback keeps over 100 KB in flight, and that is a second of backlog at 1,000 brokers and 1 Gbit/s |
| **A window of small changes only, sized by the delivery rate** (`BacklogLimiter`) | Chosen |

The window is a moving average of the median broker's progress, times `towline.controller.max.backlog.ms`. On a fast link it
doubles with each round trip and is never reached, so the brokers' positions are read about twice a second.

- **The median, not the 90th percentile.** With up to nine brokers that percentile is the slowest one.
- **The floor of the window is 128 KiB**, and the default 500 ms, so that the completions of one request of 1,000 reassignments
  (126 KB) do not delay the commit of a probe at 1 Gbit/s. Smaller values were not measured.
- **The window leaks 32 bytes a millisecond**, so that writes continue when most brokers fetch but make no progress. A link
  slower than that (77 Mbit/s for 300 brokers) is not protected.
- **Fencing and elections left the normal queue.** They get one step in each poll, ahead of small changes. Strict priority would
  hold every ISR change for the whole of a zone failure.

A wrong guess: the first sketch sampled the position only when the window was full and credited all progress to that instant. After
a minute of bulk work the window would have been megabytes. The average now weighs each sample by the time since the last.

## Measurements

Three voters in one network namespace and 300 simulated brokers in another, with `tbf rate 650mbit` on the voters' end of the veth
pair; 512 changes in flight for 8 s. One run each on a busy machine, where the processors limited both rates:

| | Changes/s | Commit p50, ms | Propagation p50; maximum, ms |
|---|---|---|---|
| Before | 4,643 | 90 | 1,764; 3,109 |
| After | 2,593 | 169 | 321; 920 |

On separate machines at 1 Gbit/s, saturation now runs at 6,800 changes/s with a propagation p99 of 359 ms.
