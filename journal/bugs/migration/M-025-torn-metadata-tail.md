# M-25: the first start exited on a torn tail of stock's metadata log

**Found by:** an independent test of the operator's procedures.

**How it showed:** After a stock broker's power loss, Towline exited with "has an invalid batch", where stock starts.

**Cause:** The check that precedes the conversion required an intact log, and ran before the repair.

**Fix:** `ConversionCheck` replays the log up to the damage.

**Test:** `FirstStartTest`.

**Cost:** None.

**Of the same kind:** `preflight` still reports that damage.
