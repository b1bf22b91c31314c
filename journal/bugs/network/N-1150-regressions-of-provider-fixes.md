# N-1150: three faults in the fixes of providers and quotas

An independent test of those fixes found them. None was in a release.

| Symptom | Cause | Fix | Cost | Test |
|---|---|---|---|---|
| A node did not start if its key or token URL answered with status 308, or a token URL with 307 from HTTP to HTTPS | [N-696](N-696-provider-differences.md) changed to `HttpURLConnection`, which follows neither | `OAuthEndpoint` follows every redirect itself, up to five. None leaves TLS, and credentials stay on their host | A token URL that redirects to another host is refused | `OAuthEndpointTest.followsARedirect` |
| After a config provider's outage at a restart, a rotated dynamic key store was never applied | The attempt with unresolved references counted as the start-up's load, so the retry was compared with the file's stores | Each `TlsContext` skips that comparison until a dynamic load has succeeded, unless only a file has changed since the failed one | As in 0.4.0, a store of a new authority whose file is missing at a start needs another restart | `TlsTest.takesItsFirstDynamicStoresAlsoAfterAFailedAttempt` |
| After a quota was raised, closed consumers blocked a new one for over 50 s | The deadlines and the share in the queue of [N-26](N-026-shared-quota-starvation.md) derived from the old rate | A rise that doubles the rate or leaves no debt empties the queue | Waiting consumers lose their positions then. After a smaller rise, closed consumers still delay others for their former throttle | `QuotaTrackerTest.onlyALargeRiseEmptiesTheQueue` |

A second independent test found a fault in each first fix. Every redirect from HTTPS failed. A key store whose file appeared after the start was applied unchecked (`TlsTest.checksAStoreWhoseFileAppearsAfterTheStart`).
A quota that changed every 5 s starved consumers, because each change emptied the queue. A third test found that a tripled quota with a remaining debt then kept it. With the last fix, its new consumer still waited 48 s in one run, against 83 s or more; the remaining debt was not measured.
