# N-42: a conversion takes a future log for a missing partition

- **Found by:** an independent test of operations.
- **Symptom:** A stock broker that stopped cleanly during a move between log directories registered as unclean after the swap, and logged "Records may be missing". Nothing was lost.
- **Cause:** Stock lists a `-future` log in the target's checkpoint files under the partition's name, and the conversion found no log of that name there.
- **Fix:** It ignores such an entry if another log directory has the source. Without the source, the broker stays unclean.
- **Test:** `StockConversionTest.keepsTheCleanEpochBesideAFutureLogOnlyWithItsSource`. A real stock 4.4.0 broker that stopped during a throttled move now registers as clean.
- **Cost:** None. A conversion that is interrupted just after it has renamed the future log still ends unclean.
