# N-424: OAUTHBEARER accepted any issuer, and malformed extensions

- **Found by:** an [independent test](../../checks/plug-ins-0.4.0.md) of the mechanisms.
- **Symptom:** without `sasl.oauthbearer.expected.issuer`, a node accepted the tokens of every tenant that shares the provider's keys, with a warning. It also accepted SASL extensions that RFC 7628 forbids.
- **Cause:** the first was deliberate, so that the file of an older stock release works unchanged. The second was a missing check.
- **Fix:** as on stock 4.4, the node starts only with an expected issuer or `sasl.oauthbearer.allow.unverified.issuer=true`. Every field of the message must be a key and a value.
- **Cost:** such a file needs one more line before an upgrade or a swap. Older releases ignore the new key.
- **Test:** `OAuthAuthenticatorTest.acceptsAnyIssuerOnlyIfConfiguredTo` and `refusesAMalformedExtension`.

## Related differences that stay

| Difference | Reason |
|---|---|
| `CLUSTER_ACTION` alone permits a Fetch with replica id -2 | The log comparison needs it, and that principal can read the same records as a follower |
| It permits a broker's DescribeQuorum despite a denied `DESCRIBE` | The read index needs it, and that principal can fetch the whole metadata log |
| HTTP has no authentication | It is read-only and binds to the loopback address by default. With an authorizer, it names no topic, group or client by default |
| A kafkajs producer exempts its broker from suspicion | It would lose records otherwise. Since [N-420](N-420-denied-request-has-effects.md), it needs the permission to write |
