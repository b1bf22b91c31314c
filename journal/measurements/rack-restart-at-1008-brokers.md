# A rack's restart and a zone's power loss at 1,008 brokers

## Questions

The [previous run](zone-partition-at-1008-brokers.md) lost its logs and latencies, and restarted a rack without approval. One machine starves 51 real brokers, so these need the same 168 machines:

1. Does `safe-to-stop --rack` approve in a healthy cluster, and does that rack then restart without an exit, an election or a loss?
2. How long do producers wait, and why are some brokers late, now that Q-801 is fixed?
3. Where does a rebalance's time go with the final pacing?

## Method

One cluster ran a21d97695 with the previous run's layout and clients, and 20 transactional producers. It had three rebalances, a transfer of the quorum's leadership to zone `a`, and then each failure once.
Other guests took 24% of the brokers' time during the rebalances, against 17% before, and the least round trip averaged 7.1 ms. The times of different clusters therefore show no gain or loss.

## Results

| | Rack `c` gets SIGTERM, and starts after 18 s | Zone `a` loses power, and starts after 11 s | Target |
|---|---|---|---|
| Elections | 0 | 1, since it had the leader | No further one |
| Longest produce latency, of each generator | 4.1 to **6.8 s** | 5.6 to **9.5 s** | 5 s |
| Longest transaction; delay to a consumer | 6.8 s; 7.3 s | 9.1 s; 9.2 s | |
| 98% of the ISRs are full, after the start | **42 s** | **About 50 s** | All in 20 s |
| Fewer than 150 are incomplete | 52 s | 69 s | |

No node exited or logged an error, no partition was offline in any reading, and no broker downloaded a snapshot. All 5,414,067 acknowledged records were read back, and no send failed; so were the 2,355,105 of the rebalances.
Both groups read exactly the records of 13,951 committed transactions, and none of 1,575 aborted ones.

1. **`safe-to-stop --rack` refused twice in the healthy cluster,** after about 50 s each. The rack was stopped despite it, so this again was not the documented restart.
   Between 28 and 45 of the 1.2 million ISRs were incomplete in each reading, and the last refusal named 26 partitions. Leaders keep slow followers out of the ISRs that have traffic.
   In those two minutes they logged 191 such findings on the brokers of 26 machines, half of them on five. So the refusal is true, but on such machines waiting does not end it.
   After the stop, no reading showed a partition below its minimum ISR, since a slow follower rejoins such an ISR at once.
   Counting those followers as available was not built. The command cannot tell a slow follower that is caught up from one that lags, and would approve a stop that blocks writes.
2. **The waits have the [earlier causes](zone-loss-at-1008-brokers.md#where-the-time-goes).** The last leadership moved after 6 to 8 s, at the controller thread's rate. One broker that was read in detail took 6 s to open its directory, 3 s to load its snapshot and 6 s to catch up.
   The median broker was unfenced about 20 s after its start, and the last after 45 to 55 s.
3. The rebalances took 3,234 (3,173–3,875) ms, with a last broker's p99 of 890 (644–1,009). [where-time-goes.md](where-time-goes.md) has the fastest and the slowest.

### The rack's restart

Five of its 56 machines got the signal 10 s late, which explains the leaderships that remain until then. The latencies are those of the four generators with `request.timeout.ms=1000`.

| Seconds | Epoch | Offset | Fenced | Led by c | Leaderless | Incomplete ISRs | Other than the preferred leader | Lag of the other racks: half / 90% / last | Produce, ms: p99 / longest |
|---|---|---|---|---|---|---|---|---|---|
| 0 | 2 | 1,695,323 | 0 | 400,253 | 0 | 45 | 0 | 1 / 2 / 2 | 142 / 262 |
| 2 | 2 | 1,947,646 | 0 | 148,266 | 0 | 252,044 | 251,987 | 64,811 / 104,417 / 241,264 | 3,583 / 6,786 |
| 4 | 2 | 2,135,890 | 0 | 35,695 | 0 | 440,240 | 364,558 | 3,611 / 68,429 / 281,861 | 3,499 / 6,548 |
| 6 | 2 | 2,463,518 | 0 | 35,695 | 0 | 767,843 | 364,558 | 46,802 / 111,605 / 396,057 | 2,342 / 4,338 |
| 8 | 2 | 2,789,258 | 0 | 35,695 | 0 | 1,093,555 | 364,558 | 2 / 34,111 / 476,948 | 1,181 / 2,356 |
| 14 | 2 | 2,896,895 | 336 | 0 | 0 | 1,200,726 | 400,253 | 0 / 0 / 1 | 722 / 1,764 |
| 30 | 2 | 2,957,679 | 253 | 32 | 0 | 1,141,023 | 400,221 | 5,627 / 5,635 / 8,438 | 231 / 799 |
| 40 | 2 | 3,607,496 | 73 | 3,854 | 0 | 498,090 | 396,399 | 5,790 / 14,066 / 50,773 | 341 / 966 |
| 50 | 2 | 4,015,007 | 26 | 6,439 | 0 | 96,073 | 393,814 | 1,996 / 2,272 / 2,637 | 264 / 1,603 |
| 60 | 2 | 4,266,723 | 6 | 185,107 | 0 | 23,554 | 215,146 | 3,268 / 5,325 / 11,296 | 267 / 969 |
| 70 | 2 | 4,376,857 | 0 | 271,614 | 0 | 126 | 128,639 | 1,767 / 1,768 / 1,773 | 219 / 648 |
| 100 | 2 | 4,505,387 | 0 | 356,772 | 0 | 80 | 45,484 | 641 / 675 / 676 | 198 / 511 |

### The zone's power loss

| Seconds | Epoch | Offset | Fenced | Led by a | Leaderless | Incomplete ISRs | Other than the preferred leader | Lag of the other racks: half / 90% / last | Produce, ms: p99 / longest |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 2 | 4,515,135 | 0 | 418,481 | 0 | 59 | 36,597 | 0 / 0 / 0 | 5,247 / 7,404 |
| 2 | 3 | 4,520,388 | 0 | 414,881 | 0 | 4,443 | 40,099 | 3,929 / 4,193 / 5,221 | 5,565 / 9,508 |
| 3 | 3 | 4,557,574 | 0 | 378,460 | 0 | 41,539 | 75,205 | 13,527 / 20,284 / 37,186 | 4,825 / 8,844 |
| 4 | 3 | 4,611,805 | 0 | 324,298 | 0 | 95,748 | 127,487 | 9,939 / 20,319 / 43,845 | 4,004 / 7,738 |
| 6 | 3 | 4,744,670 | 0 | 191,463 | 0 | 228,613 | 254,570 | 20,607 / 23,850 / 44,268 | 2,380 / 6,800 |
| 8 | 3 | 4,946,968 | 0 | 0 | 0 | 430,908 | 418,609 | 10,804 / 23,869 / 149,795 | 1,455 / 4,503 |
| 10 | 3 | 5,238,613 | 0 | 0 | 0 | 722,553 | 418,609 | 25,202 / 43,206 / 329,915 | 583 / 3,075 |
| 14 | 3 | 5,616,937 | 0 | 0 | 0 | 1,100,637 | 418,605 | 21,600 / 39,674 / 72,079 | 282 / 940 |
| 20 | 3 | 5,718,717 | 336 | 0 | 0 | 1,200,726 | 417,695 | 671 / 671 / 671 | 237 / 1,012 |
| 30 | 3 | 5,876,944 | 211 | 1,080 | 0 | 1,055,913 | 405,581 | 5,671 / 7,349 / 73,992 | 371 / 1,620 |
| 40 | 3 | 6,448,682 | 77 | 13,492 | 0 | 502,756 | 388,623 | 14,270 / 22,730 / 108,640 | 388 / 1,652 |
| 50 | 3 | 6,779,090 | 28 | 20,880 | 0 | 182,460 | 380,270 | 3,749 / 6,847 / 12,861 | 237 / 727 |
| 60 | 3 | 7,002,936 | 5 | 86,899 | 0 | 26,315 | 313,642 | 824 / 8,115 / 14,493 | 210 / 518 |
| 70 | 3 | 7,162,960 | 0 | 214,647 | 0 | 7,268 | 189,362 | 2,508 / 2,512 / 5,120 | 221 / 751 |
| 80 | 3 | 7,231,120 | 0 | 274,331 | 0 | 87 | 128,934 | 251 / 1,257 / 1,257 | 150 / 484 |
