# T-82: a static member that returns after its session is fenced

- **Found by:** an independent test of clients.
- **Symptom:** a static classic member expired and restarted, and the coordinator moved before the leader had assigned. The only instance got FENCED_INSTANCE_ID, as on stock.
- **Cause:** the stored group still had the instance's expired member id. T-25's fix replaced it only while the predecessor was a member.
- **Fix:** both paths that give an instance a member id update the stored group.
- **Test:** `ClassicGroupTest.keepsTheIdThatAStaticMemberGotAfterItsExpiryAcrossAFailover`, and the original case on real processes.
- **Cost:** one record for such a join.
- **Of the same kind:** none. A KIP-848 group writes every change of a member.
