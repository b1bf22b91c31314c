# Q-641: the shutdown of a large rack blocked all heartbeats

- **Found by:** an independent test of large clusters.
- **Symptom:** With 999 brokers, 993 of them simulated, and 1.2 million partitions, none of a rack's 333 stopping brokers was released, and the real ones exited as leaders. Another rack's killed broker kept its leaderships for 12.7 s.
- **Cause:** A stopping broker's urgent heartbeat changed all of its partitions, without pacing. That took 10 s for the rack, in one queue with all other heartbeats. Each later heartbeat scanned the partitions and all brokers again.
- **Fix:** The heartbeat of a broker with over 100 partitions only records the request. `ControlledShutdowns` then uses the passes of `BrokerSweeps`. A Towline broker's timeout starts again whenever it has left an ISR.
- **Cost:** A stopping broker leads without a lease until the first pass reaches its partitions, and their ISRs cannot change before that. One that leads nothing needs a second heartbeat.
- **Test:** `RackShutdownTest`, `ControlledShutdownsTest` and `HeartbeatsTest.waitsForItsReleaseWhileItLeavesIsrs`.
