# N-690: an identity provider's outage at start-up keeps a node down (open)

- **Found by:** an independent test of access control.
- **Symptom:** the JWKS endpoint responds with 503 while a broker starts. The broker exits with status 2, which `towline.service` does not restart (2 of 2 runs). A stopped KDC gave the same once. Stock exits with 1.
- **Cause:** `SigningKeys`, `OAuthLogin`, `KerberosMechanism` and `ProviderAdapter` report a failed call as a `ConfigException`.
- **Left to try:** exit with 1 for I/O errors, timeouts and 5xx responses, or keep retrying. No fix has been attempted.
- **Expected to fail:** `KnownSaslBugsTest.reportsNoConfigErrorForAProviderOutage`.
