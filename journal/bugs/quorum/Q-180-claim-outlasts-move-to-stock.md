# Q-180: listings have duplicates for 7 minutes after a claimed partition moves to stock

- **Found by:** an independent test of [listing claims](../../decisions/coordinators/listing-claims.md), before their release.
- **Symptom:** A broker restarted and coordinated again, and its partition then moved to a stock broker. A new client listed the group twice 70 s later. The guarantee allows 60 s, which 0.3.0 keeps.
- **Cause:** The claimant listed the partition until its claim ended, whoever led it. Stock knows no claim, and lists the partition too.
- **Fix:** While stock leads, the claimant lists the partition only for 60 s after the move (`SentClaims`). The claim itself stays, because the successor may still rely on it if it leads again.
- **Test:** `SentClaimsTest.listsAPartitionForOneOverlapPeriodAfterItsMoveToStock`.
