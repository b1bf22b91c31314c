# Q-720: a part of a refused ACL request executed

- **Found by:** an independent test of recent fixes.
- **Symptom:** With an authorizer plug-in that divides requests, 14 to 16 of 20 deletions reported no match for an ACL that they had deleted.
- **Cause:** The fix of [Q-480](Q-480-abandoned-change.md) remembered only an admitted request. The second part of a refused one counted as its timely confirmation.
- **Fix:** `ChangeOrder` decides at a request's first part, and that decision holds for all parts.
- **Cost:** None. The plug-in is still called again for the resend.
- **Test:** `ChangeOrderTest.appliesTheDecisionOnAFirstPartToAllPartsOfTheRequest`.
