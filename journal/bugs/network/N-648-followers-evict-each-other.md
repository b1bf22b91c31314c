# N-648: two followers close each other's connection (open)

- **Found by:** an independent test of the data path.
- **Symptom:** With three replicas, 1 Gbit/s and batches of 60 MB at a heap of 1 GiB, commits timed out, also on another topic, and over 500 connections were closed. Batches of 56 MB commit in 1.9 s.
- **Cause:** Two responses exceed `cluster_traffic`. `ConnectionMemory.getProgressNanos` ignores sent bytes, so `TrafficMemory.findCandidates` takes any transfer over 100 ms for stalled.
- **Fix, not built:** Count sent bytes as progress, and let the second follower wait.
- **Test:** `KnownLargeBatchBugsTest.keepsAFollowerThatIsReceivingALargeBatch`, expected to fail.
