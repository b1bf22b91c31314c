# N-692: with a principal builder, a key rotation refuses valid tokens (open)

- **Found by:** an independent test of access control.
- **Symptom:** a token with a key that the endpoint already has is refused, which is fatal to a Java client (3 of 3 runs). The same happens during an outage of the endpoint. Stock shares it.
- **Cause:** a builder reads the token through Kafka's interface, so `OAuthMechanism.implementsHandler` selects stock's validator, which does not wait for a reload of the keys.
- **Left to try:** validate with `TokenValidator` there too. No fix has been attempted.
- **Expected to fail:** `KnownSaslBugsTest.selectsTheValidatorThatFollowsAKeyRotationBesideAPrincipalBuilder`, which checks only the selection.
