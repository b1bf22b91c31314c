# T-25: a coordinator restart fences a static member's only instance

- **Found by:** a test of bugs that were reported against stock.
- **Symptom:** a consumer that had restarted during a rebalance ended with FencedInstanceIdException.
- **Cause:** its new member id was stored only at the end of the rebalance, so the next coordinator knew the old one.
- **Fix:** the stored generation is written with the new id before the JoinGroup response.
- **Test:** `ClassicGroupTest.keepsTheIdThatAStaticMemberGotDuringARebalanceAcrossAFailover`.
- **Cost:** one record for each such restart.
- **Of the same kind:** a KIP-848 group already stored each replacement.
