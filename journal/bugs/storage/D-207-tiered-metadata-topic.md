# D-207: Tiering the remote metadata topic loses every remote record

Fixed. An all-stock cluster does not share it.

**Symptom.** After `remote.storage.enable=true` and a local retention on `__remote_log_metadata`, and a restart, fetches of any topic's remote records stayed empty. Turning it off repaired nothing.

**Cause.** Towline tiered that topic like any other, so the records that list the objects were themselves only in the store.

**Fix.** As on stock, a broker ignores `remote.storage.enable` on that topic and on the three coordinator topics. `TieredStorageTest.neverTiersTheMetadataTopic` covers the first.

**Rejected.** A refusal by the controller would not suffice, since a stock controller accepts the config.
