# N-690: an identity provider's outage at start-up keeps a node down

- **Found by:** an independent test of access control.
- **Symptom:** the JWKS endpoint responds with 503 while a broker starts. The broker exits with status 2, which `towline.service` does not restart (2 of 2 runs). A stopped KDC gave the same once. Stock exits with 1.
- **Cause:** `SigningKeys`, `OAuthLogin`, `KerberosMechanism` and `ProviderAdapter` report a failed call as a `ConfigException`.
- **Fix:** a failed call of a provider, or of a plug-in's start, is a `ProviderException`, for which every command exits with 1. Status 2 remains for what Towline itself can tell: a malformed URL, a class that
  does not load, or a provider that has no such value. `towline.service` no longer limits the number of restarts.
- **Rejected:** to tell an outage from a wrong secret by the HTTP status or the exception's class. A provider that is starting returns 404 or 401, and plug-ins throw Kafka's `ConfigException` for I/O errors.
- **Same kind:** a dynamic TLS setting whose config provider was down stayed unresolved until the next change. `NetworkReconfigurer` now tries again every 3 s.
- **Cost:** a node with a wrong client secret or keytab restarts until that is corrected, as on stock.
- **Same kind:** a controller starts without its optional inter-broker login, and never obtained it afterwards. `DeferredLogin` tries again every 5 s.
- **Limit:** if both listeners have the same protocol, that controller uses its own login until a restart, as before.
- **Test:** `OAuthEndpointTest.reportsAnOutageAsAProviderFailure`, `ProviderAdapterTest`, `PluginExecutorTest`, `NetworkSecurityTest`, `access/provider-outage-exit-status`.
