# N-696: four differences from stock in the use of providers (open)

- **Found by:** reading the code beside stock's; the last one by an independent test of access control.
- **Symptom:** a refused login or start where stock has none.
- **Cause:** each has its own.
  - `ProviderAdapter` calls a config provider for each reference, and stock once for each path. A generated key and its certificate can then mismatch.
  - `JdkAuthenticator` makes the Kerberos errors 21, 33 and 34 fatal to the client, where stock only disconnects.
  - `OAuthEndpoint` uses the JDK's `HttpClient`, which refuses a host name with an underscore.
  - Once a node's Kerberos ticket has expired, connections that start during the renewal fail with "Failed to find any Kerberos tgt" (`KerberosSubject.getSubject`). Stock was not compared.
- **Left to try:** group the references by path, close the connection for those errors, use `HttpURLConnection`, and wait for the renewal. No fix has been attempted.
- **Expected to fail:** `KnownProviderBugsTest`, `KnownKerberosBugsTest` and `KnownSaslBugsTest.acceptsAHostNameWithAnUnderscore`.
