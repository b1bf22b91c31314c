# T-31: a delayed first JoinGroup becomes a member

- **Found by:** an independent test of earlier leads.
- **Symptom:** in a KIP-848 group, 2 of 6 partitions had no consumer for 45 s.
- **Cause:** a classic member without an id was admitted at once, so each copy of its request added one.
- **Fix:** from JoinGroup 4, a dynamic member first gets MEMBER_ID_REQUIRED, as in a classic group.
- **Test:** `GroupConversionTest.admitsADynamicClassicMemberOnlyWithItsMemberId`.
- **Cost:** one round trip for each join.
- **Of the same kind:** JoinGroup below 4 and ConsumerGroupHeartbeat 0 have no such step, on stock either.
