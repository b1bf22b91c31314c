# U-9: a cluster default that stock finds invalid passed a Towline broker

**Found by:** a review of stock-broker-safety.md.

**How it showed:** In a unit test, `num.io.threads=64` passed while the only stock broker was fenced. That entry shows that stock then
applies no later default.

**Cause:** The check by a stock broker was skipped if none was active, or if it denied `AlterConfigs` to the Towline broker.

**Fix:** In both cases, a new value of a key that only stock applies is refused. Deleting one stays possible.

**Test:** `BrokerConfigChecksTest.refusesAStockOnlyDefaultThatNoStockBrokerCanValidate`.

**Cost:** Such a change must go to a stock broker, or needs that ACL.

**Of the same kind:** Only one stock broker is asked, and none for a request that is sent directly to a controller. Both hold in a stock
cluster too.
