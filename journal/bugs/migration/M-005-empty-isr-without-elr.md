# M-5: Towline empties an ISR, and a stock controller never elects again

- **Found by:** an independent test of mixed clusters
- **Symptom:** Without the ELR feature, a partition that awaited a log comparison stayed offline for ever once a stock controller led.
- **Cause:** An unverified last member left the ISR, and stock elects only from the ISR.
- **Fix:** It stays in the ISR, and the leaderless partition gets `leaderRecoveryState` RECOVERING. Towline then elects only by comparison,
  also after a failover or a later clean restart. Stock ignores the mark and elects the member at the next unfencing, as it would have by
  itself. A partition that becomes leaderless with a verified member gets RECOVERED.
- **Test:** `LogComparisonTest.withoutTheElrFeatureAnUnverifiedLastIsrMemberStaysButNeedsAComparison`
- **Cost:** A stock or 0.2.0 controller that takes over elects that member without a comparison. A partition that stock or 0.2.0 left
  leaderless directly after an unclean election needs a comparison.
- **Same kind:** A member whose directory id is gone still leaves the ISR: stock would elect its empty log and erase the others, so that
  partition is better offline.
