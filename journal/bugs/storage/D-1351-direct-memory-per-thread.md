# D-1351: many log directories exhaust the direct memory

- **Found by:** a lead of an [independent test of the limits](../../checks/limits-0.5.0.md).
- **Symptom:** with 48 log directories at 256 MiB, 160 MB/s and four consumer groups, the two brokers that survive a third's kill halt with "Cannot reserve 607472 bytes of direct buffer memory" (one run).
  With 24 directories, direct memory reached 185 MiB.
- **Cause:** `LocalFile` kept a direct buffer of 1 MiB for each thread that had used it, and each directory has its own threads.
- **Fix:** a transfer borrows a `TransferBuffer` from a free list. The buffers are native memory outside `-XX:MaxDirectMemorySize`, so slow disks, which raise their number, take nothing from the traffic shares.
  A bounded pool would let a stalled disk delay the others. Two reruns with 48 directories had no exit and at most 66 MiB, including those buffers.
- **Cost:** two operations on a concurrent deque for each transfer; not timed.
- **Test:** `LocalDiskTest.keepsNoDirectMemoryForEachThreadThatHasWritten`.
