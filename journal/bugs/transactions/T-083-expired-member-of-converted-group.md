# T-83: a paused KIP-848 member cannot rejoin a converted group

- **Found by:** an independent test of clients.
- **Symptom:** the only KIP-848 member of a mixed group paused beyond its session, so the group became classic. Its next heartbeat got GROUP_ID_NOT_FOUND, which is fatal to Java, as on stock.
- **Cause:** a heartbeat with an epoch treated a classic group as an absent one.
- **Fix:** it gets UNKNOWN_MEMBER_ID, so the member rejoins and the group is converted again.
- **Test:** `GroupConversionTest.makesAFormerMemberRejoinIfItsGroupHasBecomeClassic`, and the original case on real processes.
- **Cost:** none.
- **Open, of the same kind:** a member of a deleted or expired group still gets the fatal GROUP_ID_NOT_FOUND, which is accurate and is stock's answer.
  Expected to fail: `ConsumerGroupTest.makesAnExpiredMemberRejoinIfItsGroupWasDeleted`. UNKNOWN_MEMBER_ID there was not tried with clients, and `GroupDifferentialTest` compares that response with stock's.
