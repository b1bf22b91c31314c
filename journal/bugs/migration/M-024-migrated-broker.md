# M-24: a broker that was migrated from ZooKeeper could not be swapped

**Found by:** an independent test of the operator's procedures.

**How it showed:** `preflight` and the server called its `meta.properties` malformed.

**Cause:** Stock keeps version 0 of that file, with `broker.id`, and Towline read only version 1.

**Fix:** It reads both.

**Test:** `MetaPropertiesTest.readsTheFileOfABrokerThatWasMigratedFromZooKeeper`.

**Cost:** None.

**Of the same kind:** None found.
