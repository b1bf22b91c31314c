# D-11: a swap without stock's recovery points started with empty partitions

**Found by:** an independent test that replayed public bug reports of Kafka.

**Symptom:** After an operator deleted a malformed `recovery-point-offset-checkpoint`, every partition became a stray.

**Cause:** That file was the only sign of a stock directory.

**Fix:** Stock's clean shutdown file and cleaner checkpoint count too, and so do its partition files where there is no `towline-checkpoint`.

**Test:** `StockConversionTest.convertsADirectoryWithoutRecoveryPoints`.

**Cost:** None.
