# N-692: with a principal builder, a key rotation refuses valid tokens

- **Found by:** an independent test of access control.
- **Symptom:** a token with a key that the endpoint already has is refused, which is fatal to a Java client (3 of 3 runs). The same happens during an outage of the endpoint. Stock shares it.
- **Cause:** a builder reads the token through Kafka's interface, so `OAuthMechanism.implementsHandler` selects stock's validator, which does not wait for a reload of the keys.
- **Fix:** `TokenValidator` validates there too. Builders such as Strimzi's test for Kafka's `OAuthBearerSaslServer`, so `VerifiedTokenHandler` completes one with the verified token and the client's extensions.
- **Cost:** the client's message is parsed twice. The signature is verified once.
- **Test:** `VerifiedTokenHandlerTest`, `access/key-rotation-with-principal-builder`.
