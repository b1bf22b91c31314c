# T-465: with a delivery limit of 2, one record archives its batch

- **Found by:** an independent test of share groups.
- **Symptom:** a record that ended its consumer made all 20 records of its batch dead letters.
- **Cause:** a record became a suspect only after two deliveries, so its last attempt was never alone.
- **Fix:** it becomes one at half of the limit, which can be one delivery if that was abandoned.
- **Cost:** with that limit, each redelivery of an abandoned record takes [a fetch of its own](T-621-slow-redelivery-at-limit-two.md).
- **Test:** `InFlightRecordsTest.archivesOnlyTheRecordThatKeepsCrashingItsConsumer`.
