# D-210: A stock leader's timestamp lookup skips the remote records

Open in stock, and shown on an all-stock cluster of 4.4.0. Towline leaders are unaffected.

**Symptom.** DeleteRecords removed the record with the greatest timestamp of the first remote segment. A lookup of the timestamp of offset 2, in the second remote segment, then returned the first local offset.

**Cause.** Inferred from the trigger: stock selects the first remote segment whose greatest timestamp suffices, finds no match at or above the start offset, and continues with the local log instead of the next remote segment.

**Why it stays.** The stock leader answers from its own code, and no Towline node takes part in the request. The segment's metadata was right at its upload.

**Expected to fail:** `KnownBugsTest`, case `stock-lookup-skips-remote-records`.
