# D-1330: compaction in several log directories exhausted the heap (fixed)

- **Found by:** an independent test of the limits. Release 0.4.0 has it.
- **Symptom:** all replicas exited with status 3, and again 15 s after each start: with 8 directories of 1.8 million keys at `-Xmx256m`, or 10 directories with batches that decompress to 55 MiB at `-Xmx1g`.
- **Cause:** each directory compacts on its own thread, and nothing bounded their sum. A pass holds up to four copies of a decompressed batch. Its key table peaked at 72 MiB, because the batch that filled it caused one more resize.
- **Fix:** `CompactionPermits` admits as many directories as fit in a quarter of the heap, and at least one, in request order. A permit covers a round, since a permit for each log would let a directory check only one log for each pass of another.
  A holder that has read no batch for a minute is not counted, so a stalled disk does not stop the others. Shutdown ends the wait. The last table takes an eighth more keys before it grows, so the peak is 56 MiB.
  Dividing the buffer among the directories was rejected, because it does not bound the batches.
- **Cost:** below a heap of 4.5 GiB, one directory compacts at a time, as with stock's default of one cleaner thread. A slow directory delays the others, and a stalled one keeps its pass's heap.
- **Test:** `CompactionPermitsTest` and `LogStoreTest.skipsCompactionWithoutAPermitOnceItStops`. In one rerun of each case, every broker compacted every partition, and none exited.
