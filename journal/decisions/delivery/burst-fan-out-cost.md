# The cost of a burst with TLS or many observers

## Problem

Against tuned stock, a burst was 1.1x as fast with TLS and 2.1x with 1,000 brokers, and the plain burst's leader CPU was 2.6x
where the target is 3x. [observer-fan-out.md](observer-fan-out.md) blamed the bytes. Most of the cost was per reply.

## Roofline and profile

With TLS, 1.9 GB need about 0.35 s of AES-GCM, 0.25 s of copies in the JVM and 0.6 s in the kernel: 1.2 s, or 240 ms on five
threads. The generator's busiest thread needs 340 to 490 ms for the same burst on the quiet machine.

In `perf`, the cipher was **5%** of the leader's 7.1 s (busy machine). The fan-out threads were 59% of it, and were idle for half
of the burst. It had 95 rounds of replies for 25 requests. A round costs 300 replies and 300 Fetch requests, and up to 300
AlterPartition requests if it starts moves. Under TLS, and with 1,000 brokers, the pacer kept too little in flight to fill a round.

## Method

The busy machine's speed changed by a factor of two between runs. So a throwaway patch switched the variant at every burst of one run.
Figures are medians of a variant's 4 to 9 bursts; a p99 pools their probes, only 350 to 900, and is coarse. Variants share the
pacer's state. The switch was inferred from a pause in large replies, so a few bursts may be attributed to the wrong variant.
"1,000 brokers" has 120,000 partitions. "Weight" is how many times a large reply counts against the reply rate, and "delay" is
`towline.controller.bulk.delay.ms` in the pacer of f3cd81c.

## Fewer and larger rounds (chosen)

On a quiet machine:

| Workload | Delay, weight | Large replies | Visible, ms | Leader CPU, s | Propagation p99; commit p99, ms |
|---|---|---|---|---|---|
| `hollowmere`, 14 cores | 0, 3 | 20,100 | 397 | 2.11 | 44; 36 |
| | 3, 3 | 14,800 | 290 | 1.73 | 51; 40 |
| | **3, 4** | 9,800 | 245 | 1.48 | 46; 35 |
| | 6, 5 | 7,800 | 241 | 1.34 | 70; 36 |
| The same with 2 network threads | 0, 3 | 18,100 | 359 | 1.95 | 32; 25 |
| | 3, 4 | 11,100 | 278 | 1.48 | 35; 29 |
| `tls`, 10 cores | 0, 3 | 22,200 | 844 | 4.35 | 61; 14 |
| | 12, 3 | 10,300 | 630 | 3.56 | 88; 19 |
| | 12, 5 | 7,900 | 600 | 3.38 | 107; 32 |
| 1,000 brokers, 14 cores | 0, 3 | 40,300 | 862 | 5.44 | 55; 29 |
| | 15, 3 | 16,400 | 445 | 3.51 | 87; 12 |

No one delay suits all three: 6 ms already costs `hollowmere` its headline. The pacer's own measure, the shortest recent round,
added too little. So the default is 3 ms with a weight of 4, plus 1 ms for every 7 observers beyond 60 on a fan-out thread, where TLS
counts twice. That gives 3, 11 and 14 ms. The line is fitted to these three shapes.

**The cost is the probes' delay.** With TLS it is 1.5 to 2 times as long on the quiet machine.

## One buffer for each TLS flush (chosen)

Netty's handler allocates a heap buffer, a direct buffer and a promise for each 16 KiB record, and sometimes a third buffer to join the
plaintext. That was 13% of the fan-out threads, beside 14% in the JDK's engine. `TlsEncryptor` wraps all records of a flush into one
buffer. By itself: 885 to 844 ms and 4.90 to 4.35 s on the quiet machine; the same duration and 6.59 to 6.21 s on the busy one.

With large rounds, the fan-out threads then spend 33% on encryption and its copies, and 35% in `send`. BoringSSL could save an
estimated 0.3 s, and would change which cipher names work; it was not built. Kernel TLS was not available on the test machine.

## Copying or `sendfile`

Sender CPU per reply in µs: C, 300 loopback sockets, 5 senders and 4 receivers, busy machine, one run.

| Calls | 16 KB | 40 KB | 130 KB | 260 KB | 520 KB |
|---|---|---|---|---|---|
| One `write` | 22 | 26 | 51 | 71 | 198 |
| Header, `sendfile`, trailer | 45 | 41 | 56 | 108 | 239 |
| The header with `MSG_MORE` | 37 | 35 | 85 | 128 | 217 |
| `TCP_CORK` around the three | 32 | 31 | 112 | 203 | 361 |
| `splice` with `SPLICE_F_MORE` | 33 | 30 | 95 | 172 | 340 |
| `TCP_CORK`, with Reno in place of BBR | 31 | 33 | 56 | 98 | 180 |

- `sendfile` saves the receiver 10 to 25% at 130 and 260 KB, and in another run it won at 520 KB. The threshold moved from 32 to
  128 KiB. On the busy machine that saved 3, 5 and 10% of the CPU in three runs. On the quiet one the pacer then made 15% more
  rounds, so at delay 0 the CPU rose from 1.98 to 2.11 s, and the propagation p90 fell from 26 to 21 ms. The gain is not established.
- **Why corking had lost:** BBR arms a high-resolution pacing timer for these segments, and in a virtual machine that timer was
  a third of the profile. Changing the algorithm after `accept` did not remove the cost. It is the operator's choice, so the server leaves it.
- One copy of the file for each thread, against contention on page reference counts, saved 0 to 15%. It was not built.

## All changes together

Three alternating runs on the busy machine (load average up to 100, shared disk), voters on 10 cores, without stock. The later
build also has the new pacer and the witness sync before each acknowledgement. `tls` had 60,000 partitions.

| Workload | Build | Visible, ms | Leader CPU, s | Propagation p99, ms | Commit p99, ms |
|---|---|---|---|---|---|
| `hollowmere` | fb7660a | 833, 951, 861 | 3.7, 4.2, 3.8 | 67, 53, 77 | 41, 34, 48 |
| | 2bb8aad | 580, 720, 680 | 2.4, 2.9, 2.8 | 99, 151, 148 | 83, 124, 89 |
| `tls` | fb7660a | 1,618, 1,705, 1,561 | 7.5, 7.9, 7.2 | 84, 98, 104 | 42, 38, 29 |
| | 2bb8aad without 77ad22d and 2208b6a | 1,118, 1,062, 1,216 | 4.8, 4.5, 5.4 | 274, 217, 355 | 105, 79, 104 |

**On a busy machine both p99 figures more than doubled.** With a delay of 0 and the former rate of large replies, two runs of
`hollowmere` at 2bb8aad still had 116 and 197 ms, and 90 and 188 ms. With logs and witnesses on tmpfs, one run each:

| Build | Visible, ms | Leader CPU, s | Propagation p99, ms | Commit p99, ms |
|---|---|---|---|---|
| fb7660a | 579 | 2.4 | 37 | 25 |
| 2bb8aad with a delay of 0 and the former rate | 614 | 3.1 | 60 | 34 |
| 2bb8aad | 410 | 2.1 | 116 | 48 |

So the loaded disk and the larger rounds both contribute. 2bb8aad added 1 ms for every 8 observers beyond 40, which is 2 ms in this
shape. The line now starts at 60, so that it adds nothing here; that change was not timed. One run of `tenfold` at 2bb8aad on the same
10 cores gave 1,289 ms, 6.5 s, 346 ms and 107 ms.

## The default is 2 ms

The same machine with no other work, voters on 14 cores, 8 bursts a run. It is 1.5 times slower than the quiet one. The first row
alternated with 2bb8aad, whose propagation p99 was 58, 90 and 95 ms; the next three alternated with each other, at 79cd7f3.

| Build | Visible, ms | Leader CPU, s | Propagation p99, ms | Commit p99, ms |
|---|---|---|---|---|
| fb7660a, which has no witness sync | 423, 442, 497 | 2.7, 2.9, 3.2 | 46, 54, 65 | 40, 43, 59 |
| Delay 0 | 427, 482 | 2.6, 2.7 | 55, 81 | 47, 66 |
| Delay 2 | 442, 460 | 2.6, 2.8 | 68, 91 | 49, 66 |
| Delay 3 | 405, 471 | 2.5, 2.6 | 71, 107 | 57, 65 |
| Stock, one run of 4 bursts | 1,543 | 8.3 | 860 | 1,011 |

Here the delay gains nothing and 3 ms misses the headline's 10x; on the quiet machine 0 misses the burst's 3x. 2 ms lies between.

## Rejected

| Variant | Result |
|---|---|
| Send a whole round without a pause, and apply the reply rate only between rounds. The guess: warm caches and fewer wake-ups | No gain in five comparisons on the busy machine (TLS: 1,300 against 1,293 ms, 6.2 against 6.3 s); a sixth gained 12% of the CPU |
| 8 fan-out threads in place of 5 with TLS, or 11 in place of 7 with 1,000 brokers, at the same total reply rate | 630 to 629 ms; 445 to 497 ms |
| 2 network threads in place of 7 | 1.48 s either way |
| No limit on bytes in flight, as an upper bound | TLS: 844 to 739 ms at delay 0, and 630 to 570 ms at 12 with the same CPU. Plain and 1,000 brokers: 2 to 5% |
| Count one unacknowledged 64 KiB segment as delivered; or let a fast reply overtake earlier ones at once | TLS, busy machine: 1,058 to 1,042 ms; 1,112 to 1,223 ms |
| Average the send rate over 30 ms in place of 200, so that the limit rises sooner | TLS: 630 to 584 ms, 3.56 to 3.21 s, but a p99 of 155 ms. 1,000 brokers: 445 to 401 ms, 3.51 to 3.13 s. Plain: nothing. **Worth another try**: that rate also sizes catch-up chunks, and it was not run on a slow link |
