# Reads from segments

**Problem.** Reads from the page cache ran at 0.36 to 0.5 times stock's rate, and at 0.55 to 0.7 times with TLS. Each response held its records in native buffers, so
40 slow consumers of 9 MB records filled the clients' memory and were disconnected over 500 times in 30 s.

Method: three brokers on tmpfs, 100 partitions, 256 KB batches, one reading connection per broker. Single runs on a machine with a load of 30 to 55, so only the CPU times are reliable.

| Design | MB/s | Broker CPU, ms/MB |
|---|---|---|
| Stock, `sendfile` | 4,874; 3,873 | 0.55; 0.69 |
| Read, verify and send a buffer from Netty's pooled allocator | 2,477 | 1.11 |
| The same from its adaptive allocator, which keeps empty chunks | 2,651 | 1.01 |
| Read and verify, free the buffer, and `sendfile` the range (release 0.4.0) | 2,822, beside stock's 3,873 | 0.91 |
| TLS: stock | 1,748 | 1.73 |
| TLS: encrypt the whole response | 934 | 2.41 |
| TLS: adaptive allocator, and chunks of 240 KB as the socket drains (kept) | 1,843 | 1.24 |

**Floor.** In a profile, `pread` took 24% and the checksum 4% of 1.05 ms/MB. Verifying every byte before it is served therefore costs about 0.25 ms/MB more than
stock's `sendfile`, which bounds a single connection at about 0.7 times stock's rate.

**Rejected by reading.** A checksum over a mapped file saves the copy, but an I/O error inside the checksum's intrinsic would crash the JVM. Remembering verified ranges
saves the read, but the kernel may have evicted the pages since, and then damage on the disk would be served.

**Safety of `sendfile`.** Only batches below the high watermark qualify, because the kernel sends pages that a truncation can still change. A truncation closes the
connections with unsent regions of that log. Pages that are evicted between the verification and the transfer are read again unverified; the client's checksum still covers them.

With this, the slow consumers' run closed no connection. Under TLS, and for records in the tail cache, responses still hold buffers.

Three later alternating runs of 31 to 71 s, on cores of their own, gave 2,253, 2,254 and 2,114 MB/s at 0.82 to 0.89 ms/MB. Stock gave 2,259, 4,557 and 4,755 at 0.51 to 0.59.
That is about half of stock's rate, and below the floor: a response is verified whole before its first byte is sent, so the two never overlap. The `mincore` call below was not timed alone.

## Cold reads

**Problem.** A consumer that read gigabytes from the disk raised the producers' p99 by 2 to 16 times. The device's readahead was 8 MiB for each partition, and every sync queued behind it.

A read of 512 KiB or more now uses direct I/O unless its whole range is in the page cache, as a follower's catch-up already did. Smaller reads keep the readahead, which they need.
`data-move` with 3 GiB on an idle machine, one run each, with a quiet p99 of 12 ms:

| Design | Produce p99, ms | The consumer's MiB/s |
|---|---|---|
| Through the page cache | 26.2 | 1,279 |
| Direct (kept) | 12.0 | 823 |

**Cost.** The read no longer overlaps the previous response, so one consumer is a third slower, and each group that replays the same old records reads them from the disk.
In return, a replay no longer displaces recent records from the page cache. Every large read also pays one `mincore` call.

## Verified chunks instead of `sendfile`

**Problem.** `sendfile` sent whatever the file had by then ([D-310](../../bugs/storage/D-310-damage-after-verification.md)). Each chunk of 64 KiB is now read again, compared with a checksum from the verification, and copied to the socket.

One broker on tmpfs, batches of 250 KB, fetches of 4 MiB on one connection. Three alternating runs of 10 s, after a warm-up that checked the records, on a machine with a load of about 90:

| Design | MB/s | Broker CPU, ms/MB |
|---|---|---|
| `sendfile` | 803; 983; 870 | 1.30; 1.11; 1.23 |
| Verified chunks (kept) | 648; 771; 612 | 1.67; 1.40; 1.65 |

It is kept because it ends a wrong answer. The socket now has a copy, so a truncation no longer has to replace a segment's file ([D-307](../../bugs/storage/D-307-truncation-changes-response.md)).

**Not built.** Sending from the verified buffer, and freeing that only once the reader is slow, should cost a fast reader what the third row of the first table did. It would hold response memory for that time.
Locking the pages in memory instead would be limited by `RLIMIT_MEMLOCK`, which is usually 8 MiB.
