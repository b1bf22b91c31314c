# R-50: An emptied log loses to an equally long one that missed the DeleteRecords

- **Found by:** an independent check of the fix of [R-46](R-046-emptied-log-waits.md), which caused it
- **Symptom:** After a DeleteRecords of all records, and `quorum recover` or a restored disk, a replica that still had them was elected.
- **Cause:** An emptied log is ranked without its epoch, so the ends were no longer equal and the start offsets did not decide.
- **Fix:** A log that starts earlier loses to one that has deleted its whole range. That replaces a narrower rule of R-47.
- **Test:** `LogComparisonTest.emptiedLogWinsOverAnEquallyLongCompleteOne`
- **Cost:** None.
