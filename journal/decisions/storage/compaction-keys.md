# The keys of a compaction pass

**Problem.** Compacting 500,000 keys ran at 0.28 times stock's rate. A hash map of key copies charged 96 bytes plus the key against 32 MiB, so a pass covered
300,000 keys, and each of 13 passes rewrote the compacted prefix. The work was quadratic in the key count. That map also took 74% of the CPU.

| Option | Result |
|---|---|
| A flat table of 128-bit SHA-256 digests | 32 bytes a key, so one pass covers a million keys. A prototype reached stock's rate. Kept |
| Mark a superseded record in a bitmap of offsets while reading the keys | The rewrite hashes no dirty record again, and drops a wholly superseded batch without parsing or decompressing it. Kept |
| A larger buffer | 50 million keys would need 1.6 GB of heap. Not built |
| Several scans, each for one hash range | It avoids the rewrites, but the reads stay quadratic. Not built |
| Sort digests into 256 buckets of a temporary file, and mark each bucket in turn | Linear: 24 bytes are written and read per record. Kept, for keys beyond the buffer |
| A fast unkeyed hash | Producers choose keys, and a collision deletes a record. Rejected |

The temporary file is unlinked as soon as it is open, so neither a crash nor a rollback to stock meets it. Its chunks have checksums, since a damaged offset would
remove a live record. It takes at most a quarter of the free space. Beyond that, or if the bitmap outgrows the buffer, the pass covers one table's keys as before.

## The cost of a record

`bench/compaction` writes each key once and then as many skewed updates, in records of 40 bytes. These are the thread's CPU times in ns for each record, in two or three runs after a warm-up, on a busy machine.

| Change, each on top of the previous | 500,000 keys | 5 million, with the temporary file |
|---|---|---|
| SHA-256, which took 26% of the profile | 371, 380 | 432, 437, 460 |
| SipHash-2-4 with 128 bits and a new secret for each pass | 356, 367 | 351, 392 |
| Loading the table's slots for 64 keys before their lookups | 194 to 251 | 334, 339 |

The guess that the hash limited the smaller case was wrong: its time had overlapped the table's cache misses. The buckets of the temporary file are small enough for the cache, so only the hash helps there.
The secret keeps a producer from computing a collision. A chance collision among 50 million keys has a probability of 4e-24, as before.

On tmpfs, beside other benchmarks on other cores, 50 million keys took one pass of 47 s in two runs, or 471 and 476 ns for each record. 500,000 keys took 419 and 478 ns in those runs.
A third run took 1,108 ns for 500,000 keys, and did not finish the larger log within its limit of 100 s.
Three brokers compacted 4 million records of 500,000 keys at 271 and 237 MB/s, beside stock's 129 and 106, in alternating runs of 2 to 5 s. That client does not verify the records.

The current figures are in [the data path's measurements](../../open/targets.md#the-data-path).
