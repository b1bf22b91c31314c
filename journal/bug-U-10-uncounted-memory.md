# U-10: memory outside every budget (open)

A review of docs/limits.md raised four suspicions. They were examined in the code only: none was reproduced, and none is fixed.

| Suspicion | What the code shows |
|---|---|
| Segment indexes | 80 KiB per full segment of 1 GiB, and up to 1/800 of the stored bytes with small segments. That is 0.8 GiB of heap for 10 TiB, and nothing bounds it. A fix needs indexes that load on demand |
| zstd's native windows | Each open stream has one, of at most the library's default of 128 MiB. The number of threads that decompress bounds them, not the number of clients |
| Unreplicated coordinator writes | `ShardRuntime` bounds them at 64 MiB for each partition, but not for all together |
| One client's aborts | Open and aborted transactions share half of `producer_state`, without a share for each producer |
