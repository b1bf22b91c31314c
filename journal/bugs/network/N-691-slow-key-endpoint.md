# N-691: an identity provider that takes over 5 s prevents a start (open)

- **Found by:** an independent test of public reports (strimzi-kafka-oauth#132).
- **Symptom:** the JWKS endpoint responds after 6 s, and the node exits with status 2 despite login timeouts of 30 s (2 of 2 runs). Stock starts. By reading, a running node learns no rotated key from such a provider, and cannot renew its own token.
- **Cause:** `OAuthEndpoint` has a fixed timeout of 5 s for the whole request.
- **Left to try:** a longer timeout for the keys, and `sasl.login.connect.timeout.ms` and `sasl.login.read.timeout.ms` for the token. No fix has been attempted.
- **Expected to fail:** `KnownSaslBugsTest.waitsForAProviderWithinTheLoginTimeouts`.
