# Independent test of the fixes for providers, files, certificates and quotas

An independent test ran d98febf88, a0c60fac0 and f32d2f6a2 on real processes, and compared them with 0.4.0 and stock 4.4.0. It found no loss of data.

## Finds

| Find | Runs | Cause |
|---|---|---|
| Regression: a node exits with 1 if its JWKS or token URL responds with a 308 redirect. 0.4.0 follows it, and the changelog has no step. Stock refuses it for keys | 3 of 3; 302 and 307 pass | `HttpURLConnection` does not follow 308. `OAuthEndpoint` itself follows only a GET from http to https, so such a token request fails too (1 run) |
| Regression: 6 consumers share 25 KB/s with batches of 1 MB, and close. After the quota is raised to 100 MB/s, a new consumer gets no record in 50 s, against 0.6 s on 0.4.0 | 2 of 2, one with a wait of 15 s; passes with 3 consumers | `FetchQueue` keeps the closed connections, with the deadlines and `shareSeconds` of the old rate. Only a served response updates that share |
| A broker restarts while the config provider of its dynamic key store is down. After the outage it refuses that store, whose CA only the dynamic trust store has, and keeps the file's | 2 of 2; passes without the outage | The unresolved text uses up `isStartUp` in `NetworkSecurity`, so the retry is checked as a change at run time |
| An unquoted JAAS option name with `/` or `'` works on 0.4.0, and now stops the node. The upgrade step names only values | 2 of 2 each | `JaasEntry` reads a comment or a quote there |
| In a JAAS entry of several lines, `user_u=ab/cd` at a line's end gives the password `ab` without an error | 2 of 2 | The same |

## What passed

- **HTTPS with a private CA:** the key and token endpoints, also after a 302 and a 307 respectively. An `http` URL that redirects to a private CA fails, as on 0.4.0.
- **A principal builder:** 8 logins with extensions, scopes and authorization ids had stock's outcome. The builder read the same values in the 3 that succeeded.
- **PEM:** of 11 variants, 9 load and 2 are refused, as on 0.4.0: a PKCS#1 key and a repeated CA in the chain. 0.4.0 loads only 6.
- **JAAS:** on one line, an unquoted value with `/` or `=` stops the start, as the changelog implies. Quoted names and values work.
- **CA rotation** with 3 controllers and a broker: 12 rolling restarts with updated files kept all 13 topics. After a dynamic rotation with outdated files, 4 clean restarts and 3 kills of controllers passed.
- **Quota:** 20 Java and 4 share consumers came and went on 100 KB/s for 100 s. Each got records within 15 s and skipped none. The longest gap was 28 s, and the total 11.7 MB.

Two limits of [N-29](../bugs/network/N-029-restart-after-certificate-rotation.md) showed once each. With outdated files, the broker exited after a restart of all nodes at once, and after a kill within a minute of the rotation.
In the first case no controller's file was updated, which `docs/known-issues.md` names as the condition.

## Verdicts

| Change | Verdict |
|---|---|
| d98febf88 | N-692 and N-693 hold in these runs. Redirects regressed, the retry of N-690 is incomplete, and the JAAS upgrade step needs names too |
| a0c60fac0 | N-29 holds within its limits, and the queue serves Java and share consumers |
| f32d2f6a2 | The reserved share outlasts a change of the quota |
| Changed tests | None is weaker, by reading. Expected failures became assertions or moved to new tests. The bound of `servesEachConsumerOfOneQuota` grew only for its new cases |

No test was run against a reverted fix.

## Leads

- Not run: Kerberos, `DeferredLogin`, the timeouts of N-691, N-694, and N-870 to N-872.
- By reading, concurrent fetches can each get an allowance before any is charged. Two batches of 40 s of the quota went out within 0.3 s, also on 0.4.0.
- `QuorumTlsProbe` takes one controller's acceptance as enough, also if the majority refuses those stores.
- While one config provider is down, the retry calls all others every 3 s. One that generates a key for each call would replace the stores as often.
