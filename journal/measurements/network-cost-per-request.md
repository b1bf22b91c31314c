# The cost of a small request in the network layer

## Problem

With 40,000 producers at 50 records a second, a request is about 300 bytes and nearly every read finds
one request on an otherwise idle connection. The cost per request and per connection decides, not
the bytes. The floor is one `read`, one `write` and a share of one `epoll_wait`.

## Design

- The handler runs on the connection's event loop. There is no request queue and no hand-off.
- All reads of an event loop go into one direct buffer, and each frame is copied once into a heap array
  of its exact size. An idle connection holds no buffer, and no reference count leaves the module.
- Only Produce is pipelined. Responses that complete in one task share one `write`.
- Idleness is sampled four times per timeout, and a sender has one timer for all its requests, so
  a request schedules no timer.

## Measurements

A throwaway program: one event loop, a handler that answers from a later task, 270 bytes of records,
loopback, CPU time of the event loop's thread per request, three alternating runs. The machine (AMD
EPYC, 32 virtual cores) was shared and its load average was 23 to 77, so only large differences count.

| Variant | Connections, requests per read | Microseconds | Of which user |
|---|---|---|---|
| As designed | 5,000, 1 | 19.9, 23.6, 18.9 | 5.5, 5.6, 4.8 |
| Netty's adaptive receive buffers | 5,000, 1 | 24.0, 23.1, 20.3 | 6.6, 6.8, 5.4 |
| Netty's adaptive allocator instead of the pooled one | 5,000, 1 | 23.2, 19.4, 21.3 | 6.4, 4.2, 5.0 |
| As designed | 1,000, 5 | 7.0, 5.4, 5.6 | 2.7, 2.1, 2.2 |
| One `write` per response | 1,000, 5 | 16.1, 12.5, 10.3 | 3.2, 2.2, 2.2 |

A request allocates 820 to 960 bytes, its frame included. A connection takes under 2 KB of heap.

- Sharing the `write` halves the cost when requests are pipelined.
- The shared receive buffer saves about 1 microsecond of user time, which the total does not resolve.
- Wrong guess: that the pooled allocator would beat Netty 4.2's default. There is no visible difference.
- Three quarters of the cost is in the kernel, part of it loopback delivery that the writer pays for.
  What remains to try is batching system calls across connections with io_uring. It was not built.

## A bound that the frame size did not give

Two bytes on the wire can decode to two objects, so one valid request of 100 MiB could have taken
gigabytes of heap. A request may now hold 500,000 list elements.
