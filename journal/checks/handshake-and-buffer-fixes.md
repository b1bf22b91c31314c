# Independent test of the bound on TLS handshakes and of the shared transfer buffers

An independent test of 58ce7e771 and aab6a228a, on real processes. The load average was 200 to 250 in most runs, which inflates all times.

## Find

**A burst of slow but healthy TLS clients locks most of them out for a minute or more.** It is a regression of aab6a228a, and loses no data.
3,500 clients connect at once to a broker of 256 MiB, which has 1,024 permits. Each pauses before its Finished message, and retries after 1 s.

| Build | Pause | Connected | Closed by the broker |
|---|---|---|---|
| With aab6a228a | 3 s | 36 by 50 s | 9,953 |
| With aab6a228a | 3 s | 476 by 60 s, 1,622 by 90 s | 31,595 |
| With aab6a228a | 2.5 s | 354 by 30 s, all by 57 s | 8,855 |
| With aab6a228a | none | All by 22 s | 1,289 |
| a21d97695 | 3 s | All by 20 s | 0 |
| 0.4.0 | 3 s | All by 22 s | 0 |

`HandshakeGate.checkStall` has a fixed interval, and closes any paused holder while some handshake waits. Each closed client returns as a waiter, so the queue
rarely empties. A single waiter closed 19 to 77 holders. limits.md names the closing, but not this feedback.

## What passed

| Test | Result |
|---|---|
| 2 runs on 8 and 24 log directories, plaintext and TLS, with random records of 1 KB to 2.5 MB, page cache evictions, a kill, a pause, a kill of all brokers and an emptied broker | 495,827 acknowledged records, none missing, repeated or reordered. The three replicas of each partition were byte-identical, 9,004 MiB in all. Direct reads and writes both occurred |
| 44,100 partial, stalled, reset, half-closed and malformed handshakes on the client, inter-broker and controller listeners, the last two with mutual TLS; two kills and a pause | 42,425 acknowledged records, none missing. Restarted nodes rejoined their ISRs meanwhile |
| The permits afterwards | None leaked: on each listener, 1,024 paused handshakes caused no closing, and 1,025 did |
| 704 short-lived Java producers, slowly polling consumers and admin clients with TLS 1.2 and 1.3, beside a burst or stalled handshakes | No exception. The broker sends `user_canceled` before `close_notify` |

## Verdicts

- **58ce7e771:** no defect found. Each buffer is released once, and no reference outlives its transfer. By reading, its test fails without the change. That test has no concurrent transfers.
- **aab6a228a:** no leak or exit found, but it has the regression above. By reading, `closesAStalledHandshakeBeforeItStartsTheNext` fails without the bound. No test has a slow client that must succeed, or a pending engine task.
- Neither commit changes an existing assertion. `TestNode` only gains a constructor.

## Leads

- A congested link may cause the same feedback without slow clients. At 5 Mbit/s, 2,825 of 3,000 clients connected in 60 s, and 1,682 were closed. At 10 Mbit/s, 4,000 took 39 s, and 33 s on a21d97695. These are single runs on starved processors.
- While stalled handshakes arrive faster than they are closed, about 500 to 1,000 a second at 256 MiB, a healthy client that newer ones overtake waits until its own timeout. A load that started beside such arrivals had no acknowledgement for 16 s, without a control run.
- Not tested: librdkafka, SASL over TLS, connection rate quotas, compaction, and the buffers' native memory while a disk stalls.
