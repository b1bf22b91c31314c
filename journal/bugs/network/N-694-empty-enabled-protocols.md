# N-694: an empty `ssl.enabled.protocols` gives a node that refuses all TLS

- **Found by:** an independent test of public reports.
- **Symptom:** the node starts and is unfenced, every handshake fails, and `preflight` reports nothing (3 of 3 runs). A client file with that line fails too. Stock uses the JDK's protocols.
- **Cause:** `TlsContext.build` enables the empty list.
- **Fix:** an empty list selects the JDK's protocols.
- **Same kind:** with an empty `sasl.oauthbearer.expected.issuer`, a node started and refused every token. It now counts as absent.
- **Test:** `TlsComparisonTest.acceptsEachEmptyValueThatStockAccepts`, `OAuthAuthenticatorTest.acceptsAnyIssuerOnlyIfConfiguredTo`, `incidents/empty-enabled-protocols`.
