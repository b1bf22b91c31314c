# N-648: two followers close each other's connection

- **Found by:** an independent test of the data path.
- **Symptom:** With three replicas, 1 Gbit/s and batches of 60 MB at a heap of 1 GiB, commits timed out, also on another topic, and over 500 connections were closed. Batches of 56 MB commit in 1.9 s.
- **Cause:** Two responses exceed `cluster_traffic`. `ConnectionMemory.getProgressNanos` ignores sent bytes, so `TrafficMemory.findCandidates` takes any transfer over 100 ms for stalled.
- **Fix:** `SendProgress` counts the bytes that are sent to a node as progress. [Large batches](../../decisions/replication/large-batches.md) have their own pool, in which a further follower waits.
- **Cost:** One timer every 40 ms for each connection of a node whose socket is full.
- **Test:** `LargeTransferTest`, and `datapath/followers-evict-each-other` passes.
