# U-10: memory outside every budget

A review of docs/reference/limits.md raised four suspicions. Two were real, and are fixed.

| Suspicion | What the code shows |
|---|---|
| Segment indexes | Fixed. They took up to 1/800 of the stored bytes, and a broker with 10 TiB in segments of 256 MiB could not start in a heap of 4 GiB. The entries now [stay in their files](../../decisions/storage/index-memory.md) (`StoredIndexesTest`) |
| zstd's native windows | Each open stream has one, of at most the library's default of 128 MiB. The number of threads that decompress bounds them, not the number of clients |
| Unreplicated coordinator writes | Fixed. The bound was 64 MiB for each partition. It is now 64 MiB for each coordinator, plus 1 MiB for each partition so that a stalled one blocks no other (`UncommittedBytesTest`) |
| One client's aborts | Refuted for other partitions: `ProducerMemory` refuses new transactions only in those above an equal share. In its own partitions, such a client blocks the others until retention or compaction removes its aborts |
