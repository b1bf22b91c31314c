# R-970: a queued rejoin ignores a raised minimum ISR

- **Found by:** an independent test of the queue of rejoins, f724843c4, which caused it. No release has it.
- **Symptom:** after `min.insync.replicas` rose from 2 to 3, `acks=all` was refused for 3 to 7 s, until the queue reached the partition. Release 0.4.0 took 0.2 s.
- **Cause:** a queued follower's session does not repeat its position, and `PartitionReplica.setPolicy` signaled no change to it.
- **Fix:** a raised minimum notifies the sessions. The follower's next request then gets an urgent proposal.
- **Cost:** one check of each led partition of that topic in each session. The proposal still waits for the end of the follower's current poll, as it does when the ISR shrinks below its minimum.
- **Rerun:** the write was accepted within 0.1 s, with 2,205 rejoins still waiting (one run).
- **Test:** `MassRejoinTest.proposesTheWaitingRejoinsUrgentlyAfterTheMinimumRisesAboveTheIsr`.
