# TLS handshakes have their own event loops

## Problem

While 2,000 TLS clients reconnected to a starved broker, a producer on its plaintext listener waited for many seconds. Only a handshake's signature ran in
another thread. The key exchange ran on the shared event loops, and a loop handles every ready socket before it returns to any one of them.

## Options

| Option | Result |
|---|---|
| Limit the concurrent handshakes | Not built for this problem. Clients that stall would hold the slots, so it needs timeouts and a queue. [Memory required it later](#a-bound-on-handshakes-in-progress) |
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

## A bound on handshakes in progress

10,500 TLS clients that connected at once ended a broker of 256 MiB ([N-1350](../../bugs/network/N-1350-tls-handshakes-fill-heap.md)).
The live heap for each of 1,000 connections, with TLS 1.3 and no client certificate:

| State | Bytes |
|---|---|
| Plaintext, idle | 2,310 |
| TLS, nothing received | 4,581 |
| TLS, ClientHello answered | 15,230 |
| TLS, idle | 7,861; about 9,400 in the burst, after several requests |

| Option | Result |
|---|---|
| Admit one TLS connection per 80 KiB of heap | Not built. It closes connections that 0.4.0 serves, such as 10,000 beside 100 replicas at 256 MiB, and each evicted client returns with another handshake |
| Pause accepting | Not built. Silent sockets would hold the permits, and a full backlog drops other nodes' connections too |
| Close new connections at the bound | Not built. Stalled handshakes would lock healthy clients out |
| A queue in the order of arrival | Not built. By calculation, a client waits 10 to 20 s behind 10,000 stalled handshakes |
| **A permit from a connection's first byte on, for the newest first; a stalled holder is closed while others wait** | Chosen. With a stall time of 1 s, which is now 5 s, and beside 10,000 stalled handshakes, 12 clients were served in 0.05 to 2.6 s, and a restarted broker rejoined its ISRs through that listener |

Time in which a task of the TLS engine is pending is no stall. Otherwise a node that is short of CPU would close every handshake before it completes.
