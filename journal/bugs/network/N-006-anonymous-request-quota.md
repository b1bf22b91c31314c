# N-6: clients without a login overdrew a request quota

**Found by:** an independent test of security, settings and memory bounds.

**How it showed:** After 15 s of ApiVersions requests under a default user quota, every new connection was throttled beyond the
authentication timeout, for minutes.

**Cause:** Requests before the SASL login were charged to the shared user ANONYMOUS, and the throttle had no bound.

**Fix:** No quota applies before the login. Request time pauses a client for at most one quota window, as on stock.

**Test:** `QuotaEnforcementTest.chargesNoAccountBeforeTheLogin`.

**Cost:** None.

**Of the same kind:** The same requests could overdraw any client id's quota.
