# T-28: starting a large KIP-848 group stalls its broker's groups

- **Found by:** a test of bugs that were reported against other brokers.
- **Symptom:** while 7,000 members joined, other groups' commits timed out for minutes.
- **Cause:** every join computed the whole target, and hashed all subscriptions. `consumer.assignment.interval.ms` was never read.
- **Fix:** both happen at most once in that interval. A member that leaves a topic still loses it at once.
- **Test:** `ConsumerGroupTest.computesOneTargetForTheJoinsOfAnAssignmentInterval`.
- **Cost:** a change that closely follows another takes effect up to 2 s later. An interval of 0 restores the former behavior.
- **Of the same kind:** leaves and expiries share the interval.
