# R-1111: a follower's log hides the denial that keeps it out of the ISR

- **Found by:** a reproduction of suspected bugs.
- **Symptom:** A follower below its stock leader's start offset never joins the ISR if the brokers lack `Describe` on the topic, as on stock. Its warning said only that OFFSET_OUT_OF_RANGE had no start offset.
- **Cause:** `StartOffsetLookup` discarded the errors of ListOffsets.
- **Fix:** The warning names the lookup's error, and for a denial the permission to grant. The follower behaves as before.
- **Cost:** None.
- **Test:** `StartOffsetLookupTest.reportsADeniedLookupWithTheMissingPermission`, and `FollowerPermissionTest` beside a stock leader.
