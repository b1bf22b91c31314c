# Rooflines of the metadata path

Written before the first profile, so that each figure has a floor to be compared with. Workload: 5 voters,
300 observers, 120,000 partitions. Machine: AMD EPYC virtual machine, Linux 7.3, ext4 on virtio.

## Unit costs

Measured with two small C programs on an idle machine.

| Write, then `fdatasync` (µs, p50 / p99) | Append | After `fallocate` | Over written zeros |
|---|---|---|---|
| 200 B | 249 / 776 | 170 / 605 | 172 / 418 |
| 6.4 KB | 472 / 1,208 | 365 / 729 | 139 / 312 |
| 205 KB | 493 / 1,154 | 458 / 937 | 394 / 647 |

| One reply and the next request on loopback, 75 sockets (µs of CPU) | Sender, `write` | Sender, `sendfile` | Reader |
|---|---|---|---|
| 256 B to 16 KB | 11 | 20 | 11 |
| 64 KB | 21 | 27 | 20 |
| 256 KB | 57 | 58 | 52 |
| 1 MB | 344 | 695 | 180 |

So a reply costs about 11 µs plus 0.18 ns a byte, on each side. One round to 300 observers is 3.3 ms of CPU
before it carries any data. A wrong guess: `sendfile` was expected to halve the sender's cost on large replies.
It does not win at any size, because it needs three system calls and still pays for TCP.

## Floors

| Figure | Floor | Derivation | Tuned stock |
|---|---|---|---|
| Steady commit | 0.4 ms p50, 1 ms p99 | two loopback round trips, five thread wake-ups, one `fdatasync` | 42 ms p99 |
| Steady propagation | 1.3 ms p50 | commit, plus one round on 4 threads (0.8 ms) | 53 ms p99 |
| Leader CPU at 200 changes/s | 0.66 cores | 200 rounds of 3.3 ms | |
| Burst, visible | 85 ms | 1.9 GB at 0.18 ns/B on 4 threads. The load generator needs 150 to 200 ms | 1,041 ms |
| Burst, leader CPU | 0.45 s | 0.34 s of copying, 30 rounds | 5.1 s |
| Burst, probe propagation | 2 rounds | the round in progress, then the probe's own: 13 ms at 256 KB a reply | 628 ms p99 |
| Saturation | 512 in flight / commit latency | the load generator stops at 58,000/s | 21,415/s |
| Commit gap, leader killed | 5 ms | reset, pre-vote, vote (two synced files each side), first commit. A client's 20 ms retry backoff and the 5 ms mean arrival gap come on top | 2,190 ms |
| Commit gap, leader silent | the suspicion timeout | | 2,146 ms |
| 300 snapshots of 15 MB | 0.8 s of one core | 4.5 GB at 0.18 ns/B | |
| Burst at 1 Gbit/s | 15.7 s | 1,877 MiB / bandwidth; only fewer bytes can lower it | 30,426 ms |
| Probe propagation at 1 Gbit/s | 2.4 ms for each KB ahead of it | 300 copies of the backlog | 33,243 ms p99 |

The size of a reply sets the trade between the two burst figures. At 16 KB the fixed cost is 80% of the work and
the burst takes 390 rounds (1.3 s of CPU). At 1 MB a probe waits 27 ms for each round. Between 64 and 256 KB both
are within a factor of two of their floors.
