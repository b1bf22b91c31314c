# M-26: a refused first start stayed refused after the cleanup

**Found by:** an independent test of the operator's procedures.

**How it showed:** The operator deleted `__share_group_state`, and `preflight` passed, but the broker named that topic again.

**Cause:** The check read only the stopped broker's copy of the metadata.

**Fix:** If that copy refuses, `ConversionCheck` decides by the quorum's metadata.

**Test:** `FirstStartTest`.

**Cost:** None.

**Of the same kind:** The only voter of a cluster has no quorum to ask, but its own copy is current.
