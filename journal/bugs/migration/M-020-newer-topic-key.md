# M-20: a stored topic key blocked stock controllers

**Found by:** an independent test of clusters with stock nodes.

**How it showed:** With only 4.0.2 brokers, a Towline controller accepted `max.decompressed.message.bytes`. A 4.0.2 leader then refused
every config change of that topic.

**Cause:** The release rules covered removed keys and changed bounds, but not added keys.

**Fix:** `ReleaseRules` refuses a newer topic key unless some broker and every registered controller has it.

**Test:** `ConfigRulesTest.newerTopicKeyNeedsABrokerAndAllControllersToKnowIt`.

**Cost:** The registration of a retired stock controller blocks these keys until it is removed.

**Of the same kind:** A registration does not tell patch releases apart, so 4.2.0 counts as 4.2.2. Newer group keys get the same rule.
