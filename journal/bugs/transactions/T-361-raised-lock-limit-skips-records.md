# T-361: raising the lock limit archives undelivered records

- **Found by:** an independent test of share groups.
- **Symptom:** while `share.partition.max.record.locks` changed 3,000 times, a consumer with `record_limit` missed 5,753 of 6 million records.
- **Cause:** an acquisition stopped inside a batch at the old limit, and read the group's configs again. With the new limit it went on to the next batch, and took the rest of the first for a gap.
- **Fix:** a share partition reads the configs once for each operation. An acquisition also ends at a batch that it has not finished, whatever the reason.
- **Cost:** none.
- **Test:** `AcquisitionTest.archivesNoRecordIfTheLockLimitRisesBetweenTwoSteps`.
