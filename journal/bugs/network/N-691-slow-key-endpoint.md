# N-691: an identity provider that takes over 5 s prevents a start

- **Found by:** an independent test of public reports (strimzi-kafka-oauth#132).
- **Symptom:** the JWKS endpoint responds after 6 s, and the node exits with status 2 despite login timeouts of 30 s (2 of 2 runs). Stock starts. By reading, a running node learns no rotated key from such a provider, and cannot renew its own token.
- **Cause:** `OAuthEndpoint` has a fixed timeout of 5 s for the whole request.
- **Fix:** `sasl.login.connect.timeout.ms` and `sasl.login.read.timeout.ms` apply to both endpoints, with 30 s each by default. Their sum limits a whole request.
  A login with an unknown key waits for `towline.plugin.timeout.ms` at most, and the load continues.
- **Cost:** a start beside an endpoint that never responds fails after 61 s instead of 11 s. One request that hangs delays the next for 30 s.
- **Test:** `OAuthEndpointTest.waitsForAProviderWithinTheLoginTimeouts`, `incidents/slow-key-endpoint`.
