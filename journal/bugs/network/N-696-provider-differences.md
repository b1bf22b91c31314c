# N-696: four differences from stock in the use of providers

- **Found by:** reading the code beside stock's; the last one by an independent test of access control.
- **Symptom:** a refused login or start where stock has none.
- **Cause:** each has its own.
  - `ProviderAdapter` calls a config provider for each reference, and stock once for each path. A generated key and its certificate can then mismatch.
  - `JdkAuthenticator` makes the Kerberos errors 21, 33 and 34 fatal to the client, where stock only disconnects.
  - `OAuthEndpoint` uses the JDK's `HttpClient`, which refuses a host name with an underscore.
  - Once a node's Kerberos ticket has expired, connections that start during the renewal fail with "Failed to find any Kerberos tgt" (`KerberosSubject.getSubject`). Stock was not compared.
- **Fix:**
  - `ReferenceResolver` resolves a file, or a node's dynamic values, with one instance of each provider and one call for each path.
  - Those errors close the connection (`RetriableSaslFailure`).
  - `OAuthEndpoint` uses `HttpURLConnection`, as stock does.
  - A renewal has its own thread. A connection waits for it only if the ticket has expired, so a slow KDC no longer delays one with a valid ticket.
- **Test:** `ProviderAdapterTest`, `KerberosFailureTest`, `OAuthEndpointTest.acceptsAHostNameWithAnUnderscore`.
- **Real processes,** one run each before and after, with MIT's KDC:

  | Case | Before | After |
  |---|---|---|
  | A provider that generates a key and its certificate | Exit with 2: they mismatch | Starts |
  | A GSSAPI token that is sent twice | SASL_AUTHENTICATION_FAILED | A disconnect |
  | The host `key_server` for both OAuth endpoints | Exit with 70 | Starts |
  | The controller restarts after the broker's ticket has expired, and the KDC takes 1 s | 10 log lines with "Failed to find any Kerberos tgt" | None |
  | The KDC, the token endpoint or a config provider is down (N-690) | Exit with 2 | Exit with 1 |
  | The token endpoint takes 6 s (N-691) | Exit with 2 | Starts |

  The errors 21 and 33 have only the unit test.
