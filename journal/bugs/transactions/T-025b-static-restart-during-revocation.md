# T-25b: a static member's restart leaves partitions without an owner

- **Found by:** an independent test of the group fixes.
- **Symptom:** after a cooperative member died in its revocation callback and restarted, 3 of 6 partitions had no consumer.
- **Cause:** a static member's return starts no rebalance, but only its predecessor's rejoin would have started the second round.
- **Fix:** the return starts one if the predecessor had joined with partitions that it was not assigned.
- **Test:** `GroupConversionTest.rebalancesIfAStaticMemberRestartsDuringItsRevocation`.
- **Cost:** none.
- **Of the same kind:** a conversion to KIP-848 already handles such partitions.
