# D-204: A stock leader skips uploads after tiered storage is enabled again

Open in stock 4.4.0, and shown on an all-stock cluster. Towline leaders are unaffected.

**Symptom.** The offsets 60 to 119 were both local and uploaded when a topic left tiered storage with `remote.log.delete.on.disable=true`. After it was enabled again, the stock leader uploaded from 120 on, and deleted its local records. Reads of 60 to 119 got `OFFSET_OUT_OF_RANGE`.

**Cause.** Stock keeps the highest uploaded offset of each leader epoch when the copies are deleted.

**What Towline does.** A Towline replica deletes a local record only if a finished copy has it, so it keeps these records, and uploads them when it leads. No metadata record lowers stock's offset, so Towline cannot correct a stock leader.
