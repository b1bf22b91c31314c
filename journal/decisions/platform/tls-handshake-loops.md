# TLS handshakes have their own event loops

## Problem

While 2,000 TLS clients reconnected to a starved broker, a producer on its plaintext listener waited for many seconds. Only a handshake's signature ran in
another thread. The key exchange ran on the shared event loops, and a loop handles every ready socket before it returns to any one of them.

## Options

| Option | Result |
|---|---|
| Limit the concurrent handshakes | Not built. Clients that stall would hold the slots, so it needs timeouts and a queue |
| Use the bulk loops | Not built. A burst would delay the clients with large requests instead |
| **Accept TLS connections on separate loops, and move each after its handshake** | Chosen. The kernel then divides the processors, and the move already existed |

## Results

The longest produce latency during the reconnects, in alternating runs. All processes shared two cores, at a load average of 270 to 380.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 31.5 s | 13.0 s | 26.2 s |
| After | 0.53 s | 0.47 s | 0.36 s |
| Clients without a response in 30 s, before | 1,624 | 0 | 962 |
| After | 1,000 | 0 | 0 |

With the whole cluster and two busy loops on one core, the latency fell from 61 s to 5.4 s in one run each, but leaderships moved in both.
A new TLS connection of another node still queues behind such a burst.
