# R-340: Returns and preferred elections lose `acks=1` records, and ignore the exemption

- **Found by:** an independent test of client histories, and reading.
- **Symptom:** A rolling restart without any fault lost 85 of 87,964 records of kafka-python and librdkafka when the leaderships returned. Such an election could also make kafkajs lose `acks=all` records.
- **Cause:** Returns, periodic elections and an operator's elections checked only the successor. So did the election that follows a cancelled move or an added replica.
- **Fix:** `LeaderRelease` decides for every path, with [one handover request for each broker](../../decisions/controller/leader-handover.md).
- **Cost:** That page lists it.
- **Test:** `PlannedOperationsTest` requires every `acks=1` record through all planned operations, and no optional move from an exempt broker. `LeaderReleaseTest` covers each path.
