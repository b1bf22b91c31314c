# A burst on a 1 Gbit/s link

## Problem

At 8fa23bf a burst took 1.45 times bytes / bandwidth. At 387e15d, on other machines, it had taken 1.17. The suspects were three
changes between them: the limit on bytes in flight that follows the round trip, `sendfile`, and the bulk delay of 4 ms.

The machines are those of [many-machines.md](../../measurements/many-machines.md): a user-space tunnel, an MTU of 60,000 bytes, and BBR. A temporary
build logged each reply, each Fetch and each admission of a bulk request. Rates are bytes that the brokers received, in Mbit/s.

## It was the leader's machine, not the commit

Two groups of six machines. On a leader from which plain TCP carries the full rate, with full-size bursts:

| Commit | Burst, s | Rate | Probe commit p99, ms | Propagation p99, ms |
|---|---|---|---|---|
| 387e15d, one run | 18.4; 18.6 | 940 to 954 | 187 | 760 |
| 8fa23bf, one run in each group | 18.1 to 18.5 | 953 to 968 | 70; 97 | 551; 667 |

The link does not idle, and the newer commit is the better one. But from four of the ten voters, plain TCP on 300 connections carried
only 874 to 965. With one of those as the leader, 8fa23bf repeated the miss in detail: a rate of 592 with p99s of 114 and 1,194 ms, and
with four times the limit 724 and a propagation p99 of 4.4 s. 387e15d reached 680 on such a leader, at 1,824 ms.

## The slow leaders

Their paths are saturated and drop packets. A reply takes 25 to 40 ms where the round trip is 3, the bytes in flight stay at the limit,
and sampled connections had retransmitted 3 to 14% of their bytes. A reply is three to five packets, so a loss often costs a timeout of 200 ms.

Bursts of 24,000 records, one run a figure, on two such leaders. Identical runs differ by 10%.

| Variant | Rate | Commit p99, ms | Propagation p99, ms |
|---|---|---|---|
| 8fa23bf's limit, which is 1.4 to 2 MiB here | 630; 545; 666; 552 | 181 to 264 | 1,098 to 1,478 |
| A fixed 1 MiB; 2 MiB; 3 MiB | 577; 611; 662 | 126; 266; 300 | 1,206; 1,271; 1,642 |
| A fixed 4 MiB | 625; 581 | 313; 446 | 1,807; 1,896 |
| The same with CUBIC | 685; 647 | 309; 370 | 1,274; 1,577 |
| And threads borrow each other's unused share | 686; 639 | 326; 479 | 2,202; 1,335 |
| **Overtaken replies stop counting** (kept) | 623; 616 | 106; 337 | 1,074; 2,018 |
| The same with 4 MiB | 730; 640 | 511; 511 | 1,759; 1,680 |
| The same with at least 2 MiB, as in all rows below | 667; 658; 602 | 270 to 307 | 1,220 to 1,800 |
| No `sendfile` | 642; 572 | 293; 438 | 1,462; 2,105 |
| One fan-out thread; and a bulk delay of 200 ms | 614; 632 | 263; 272 | 1,213; 1,229 |
| 2,500 replies/s a thread | 687 | 272 | 1,296 |
| The log on tmpfs | 631 | 273 | 1,261 |
| Send buffers of 2 MiB | 605 | 359 | 1,554 |

None reaches 80% of plain TCP. More bytes in flight gain at most a tenth and double the commit p99, so the limit is unchanged.

Wrong guesses: that BBR paced the replies (the runs that suggested it had timed out while the generator started); that one thread
fell behind the other; and that `fdatasync` stalled the virtual network device.

**Not explained:** a plain sender of 200 KB messages on 300 connections got 350 to 950 from these machines with 1 MiB in flight, and
660 to 1,000 with 2 MiB, mostly above 800. Random payloads, busy processors and syncs hardly lowered that. Stock, with no limit, gets 620 to
830. So the path's capacity depends on the traffic in a way that we did not find, and a better sending pattern may exist.

## Overtaken replies

In the traces with 4 MiB, replies that waited for a retransmission filled the limit, while new ones arrived in 7 ms. Such a reply has
left the leader's link. It now stops counting once a reply that was sent 20 ms later, and is at least half as large, has been delivered (dc7dd64).
By itself, on a fast leader with random loss, one run each:

| Loss | Rate, before and after | Propagation p99, ms |
|---|---|---|
| 1% | 925; 936 | 776; 725 |
| 1%, at least 2 MiB in flight | 920; 941 | 795; 721 |
| 3%, at least 2 MiB in flight | 896; 910 | 1,590; 857 |

Where congestion causes the loss, as above, it gains nothing measurable. On loopback, in three alternating runs on a noisy host, a burst took 949
ms before and 961 after. Its propagation p99 went from 62 to 78 ms, and in a second series, which also had the 2 MiB, from 77 to 62.

## The later pacer

On the fast leader, dc7dd64 took 18.1 to 18.5 s in two runs, with a propagation p50 of 365 ms and a p99 of 551 and 611. 08e3e1c, whose pacer
overlaps requests, took 17.6 to 18.3 s in three, with a p50 of 503 to 601 ms and a p99 of 642 to 882. Other changes lie between the two.

## Fewer and larger rounds

A third group of machines, after further changes to the pacer and the fan-out, whose separate effects were not measured here. Plain TCP on
300 connections carried 604, 997, 484, 997 and 999 Mbit/s from the five voters, and the fifth was made the leader: by `quorum transfer`, and
for stock by an election timeout of 15 s on the others. Every run, in order:

| Commit | System | Propagation p99, ms | Commit p99, ms | Bursts, s |
|---|---|---|---|---|
| ec1e294 | Towline | 790 | 75 | 17.9; 18.2 |
| | Stock | 17,727 | 12,042 | 22.1; 22.6 |
| a83dc35 | Towline | 751; 755; 581 | 86; 82; 64 | 17.9 to 18.0 |
| | Stock | 19,399; 18,694; 20,480 | 12,853; 13,476; 15,483 | 20.4 to 32.4 |
| | Compression | 722; 728; 596 | 516; 327; 358 | 5.2 to 5.8 |
| abe5fc3 | Towline | 602; 650; 643 | 69; 87; 116 | 17.8 to 18.1 |
| | Stock | 17,367; 21,414; 19,399 | 12,182; 14,828; 17,187 | 20.8 to 30.5 |
| | Compression | 992; 773; 600 | 476; 398; 347 | 5.2 to 5.9 |

The last two commits differ only in recovery, so the step from a median of 751 ms to 643 is noise. In stock's last run, the second voter
took over during the load phase. Plain TCP carried 1,001 Mbit/s before each series, and 929 and 927 right after; we did not look for the cause.

## Receive windows

With 300 stock brokers, a rebalance took 15.2 s under Towline controllers and 10.9 s under stock's. The log's timestamps showed one batch of 265 KB
every 650 ms, which is 120 MB/s, while commits took only 13 ms. So the link was idle, and the limit of 1 MiB in flight set the pace. A stock broker has a
receive buffer of 100 KiB: a reply needs three round trips, and two thirds of what the limit counts wait in the socket.

Plain TCP from three senders to 195 connections with that buffer, for 1 s each:

| Message | In flight, MiB | MB/s | Median round trip of another connection, ms |
|---|---|---|---|
| 265 KB | 1 | 106; 142; 138 | 1.7; 2.4; 1.8 |
| | 2 | 144; 254; 290 | 2.4; 2.1; 1.6 |
| | 4 | 232; 418; 480 | 3.3; 2.4; 2.1 |
| | 8 | 358; 514; 579 | 3.4; 2.8; 4.1 |
| 54 KB, a compressed batch | 1 | 291; 431; 438 | 2.4; 2.2; 1.8 |
| | 4 | 381; 508; 648 | 3.9; 2.7; 5.5 |

The limit grows only while replies arrive within 8 ms, and these need 7 to 10 ms on an idle link. It now allows 8 ms for each 100 KiB of a reply, up to
24 ms (3f6c45bf). **The run with 300 brokers was not repeated with it**, nor were those on slow links, where the queue can now be three times as long
for uncompressed batches.

Rejected: a larger fixed limit, which costs most on the slowest links; and counting only unacknowledged segments, which would admit 70 replies
during slow start with 1,500-byte packets.
