# D-204: A stock leader skips uploads after tiered storage is enabled again

Repaired by any Towline replica. Open without one, and shown on an all-stock cluster of 4.4.0.

**Symptom.** The offsets 60 to 119 were both local and uploaded when a topic left tiered storage with `remote.log.delete.on.disable=true`. After it was enabled again, the stock leader uploaded from 120 on, and deleted its local records. Reads of 60 to 119 got `OFFSET_OUT_OF_RANGE`.

**Cause.** Stock keeps the highest uploaded offset of each leader epoch when the copies are deleted. No metadata record lowers it.

**Fix.** A Towline replica deletes a local record only if a finished copy has it. As the follower of a stock leader, it now uploads the records below the end of the deleted copies itself. `StockLeaderRepairTest` covers that.
Until that upload, which starts within one task interval, the stock leader can give the error.

**Why the rest stays.** Without a Towline replica, no Towline node has the records. A Towline controller could refuse the config change, but cannot read `__remote_log_metadata`, so it would refuse safe changes too.

**Expected to fail:** `KnownBugsTest`, case `stock-skips-uploads-after-enabling-again`.
