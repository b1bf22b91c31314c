# T-83: a paused KIP-848 member cannot rejoin a converted group

- **Found by:** an independent test of clients.
- **Symptom:** the only KIP-848 member of a mixed group paused beyond its session, so the group became classic. Its next heartbeat got GROUP_ID_NOT_FOUND, which is fatal to Java, as on stock.
- **Cause:** a heartbeat with an epoch treated a classic group as an absent one.
- **Fix:** it gets UNKNOWN_MEMBER_ID, so the member rejoins and the group is converted again.
- **Test:** `GroupConversionTest.makesAFormerMemberRejoinIfItsGroupHasBecomeClassic`, and the original case on real processes.
- **Cost:** none.
- **Of the same kind, fixed later:** a member of a deleted or expired consumer or share group got the fatal GROUP_ID_NOT_FOUND too. It now gets UNKNOWN_MEMBER_ID
  (`ConsumerGroupTest.makesAnExpiredMemberRejoinIfItsGroupWasDeleted`, `ShareGroupTest.letsAnExpiredMemberOfADeletedGroupJoinAgain`). Java's consumer and share consumer and librdkafka were paused while their groups were deleted, and all rejoined.
  The differential tests send a leave in place of that request, since the answer differs from stock's.
