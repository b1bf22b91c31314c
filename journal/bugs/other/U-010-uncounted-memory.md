# U-10: memory outside every budget (open)

A review of docs/reference/limits.md raised four suspicions. Only the fixed one was reproduced.

| Suspicion | What the code shows |
|---|---|
| Segment indexes | 80 KiB per full segment of 1 GiB, and up to 1/800 of the stored bytes with small segments. That is 0.8 GiB of heap for 10 TiB, and nothing bounds it. A fix needs indexes that load on demand, and was not tried: truncation and cached reads use them under the replica's lock, where no I/O may run. A coarser index would only move the limit. No record is at risk. `KnownMemoryBugsTest` is expected to fail |
| zstd's native windows | Each open stream has one, of at most the library's default of 128 MiB. The number of threads that decompress bounds them, not the number of clients |
| Unreplicated coordinator writes | Fixed. The bound was 64 MiB for each partition. It is now 64 MiB for each coordinator, plus 1 MiB for each partition so that a stalled one blocks no other (`UncommittedBytesTest`) |
| One client's aborts | Refuted for other partitions: `ProducerMemory` refuses new transactions only in those above an equal share. In its own partitions, such a client blocks the others until retention or compaction removes its aborts |
