# U-400: `safe-to-stop` and `preflight` ignored the reserve of free space

- **Found by:** independent tests of the operator's tools and of swaps.
- **Symptom:** Both commands exited with 0, and after the stop or the swap no partition accepted a write.
- **Cause:** The disk probe only synced a file, which the reserve allows. `preflight` compared the free space with 1 GiB, and the reserve is up to 4 GiB.
- **Fix:** Both ask the code that admits writes. A broker fails the probe while `FreeSpace.allowsWrite` refuses producers in any directory, and `preflight` uses the broker's own `SpaceStatus`.
- **Cost:** The probe has one answer for a broker, so one that is below its reserve counts for no partition, even while its followers still replicate or another directory has space. A level for each directory would need a new signal.
- **Test:** `SafeToStopTest.brokerBelowItsReserveFailsPreflightAndDoesNotCount`.
