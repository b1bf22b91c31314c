# M-27: below `metadata.version` 3.7, the runbook's wait never returned

**Found by:** an independent test of the operator's procedures.

**How it showed:** `wait_until_in_sync` waited for a voter's kind, which `towline status` gave as `unknown`.

**Cause:** The kind came from the controller's registration, which that level lacks.

**Fix:** At those levels, `status` asks each voter for a value that only Towline has.

**Test:** `VoterKindTest`.

**Cost:** None.

**Of the same kind:** A node's HTTP status page still shows `unknown` there.
