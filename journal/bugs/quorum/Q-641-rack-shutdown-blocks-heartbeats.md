# Q-641: the shutdown of a large rack blocks all heartbeats (open)

- **Found by:** an independent test of large clusters.
- **Symptom:** With 999 brokers, 993 of them simulated, and 1.2 million partitions, none of a rack's 333 stopping brokers was released, and the real ones exited as leaders. Another rack's killed broker kept its leaderships for 12.7 s. A rack passes at 300 brokers and 120,000 partitions.
- **Cause:** `BrokerHeartbeatHandler.advanceShutdown` changes all partitions of a broker inside its urgent heartbeat, without pacing. That takes 10 s for the rack, in one queue with all other heartbeats.
- **Fix, not built:** Let the heartbeat only record the shutdown, and move the leaderships through `BrokerSweeps`.
- **Test:** `KnownStepCostBugsTest.answersAHeartbeatWithoutChangingEveryPartitionOfAStoppingBroker`, expected to fail.
