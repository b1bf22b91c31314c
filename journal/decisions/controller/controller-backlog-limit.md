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

The window is what the typical broker has received in the last `towline.controller.max.backlog.ms`. On a fast link it doubles with
each round trip and is never reached, so the brokers' positions are read about twice a second.

- **The typical broker** is the 90th percentile, but five brokers are always ignored, or half if that is fewer. With up to nine
  brokers that percentile alone would be the slowest one.
- **The floor of the window is 128 KiB**, and the default 500 ms, so that the completions of one request of 1,000 reassignments
  (126 KB) do not delay the commit of a probe at 1 Gbit/s. Smaller values were not measured.
- **The window leaks 32 bytes a millisecond**, so that writes continue when most brokers fetch but make no progress. A link
  slower than that (77 Mbit/s for 300 brokers) is not protected.
- **Fencing and elections left the normal queue.** They get one step in each poll, ahead of small changes. Strict priority would
  hold every ISR change for the whole of a zone failure.

## Measurements and wrong guesses

Three voters in one network namespace and the simulated brokers in another, with `tbf` on the voters' end of the veth pair and 512
changes in flight. Propagation is to the last broker. One run each.

| 300 brokers, 650 Mbit/s, 6 s, quiet machine | Changes/s | Propagation p50; maximum, ms |
|---|---|---|
| No limit | 14,365 | 9,642; 17,170 |
| First version (bef37f4): the median broker, and a moving average of its rate | 5,189 | 1,892; 2,734 |

| 100 brokers, 216 Mbit/s, 14 s, busy machine | Changes/s | Commit p50, ms | Propagation p50; maximum, ms |
|---|---|---|---|
| First version | 4,575 | 69 | 2,236; 3,590 |
| The rate measured between steps of the position | 3,916 | 94 | 1,927; 4,420 |
| And the 90th percentile | 3,948 | 95 | 961; 2,593 |

- The moving average was the first suspect for the two seconds. Brokers advance once for each round of replies, and an average read
  just after such a step is always above the step, so the window creeps upward. That is real, and a unit test now covers it, but it
  was not the main cause.
- The median was chosen so that no minority could slow ISR changes. It held the median at the target, and on a full link the other
  half fell behind freely. The slowest tenth still can, which is the maximum in the last row.

On separate machines at 1 Gbit/s, the first version saturated at 6,800 changes/s with a propagation p99 of 359 ms. A run of minutes
was not repeated.
