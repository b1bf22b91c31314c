# D-28: compaction gaps make a swapped broker unclean (open)

- **Found by** an independent test of the fix of [D-3](bug-D-3-conversion-of-incomplete-logs.md), which caused it. Partitions whose last in-sync
  replica was swapped stayed offline. Nothing is lost.
- **Cause.** A stock follower's compaction gap can look like a missing segment.
- **No fix yet.** The rule was narrowed once. Narrowing it further would hide missing segments.
- **Test.** `KnownBugsTest`, case `false-gap-stays-offline`.
