# M-9: a stock follower misses a tombstone that its leader expired (open)

- **Found by** independent tests of leads and of mixed clusters. Stock alone does the same.
- **Cause.** A Towline follower copies its log again after a compacted gap. A stock follower appends across the gap.
- **No fix yet.** Untried: the leader answers such a follower with a divergence at its start offset.
- **Test.** `KnownBugsTest`, case `stock-follower-keeps-deleted-key`.
