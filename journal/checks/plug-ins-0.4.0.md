# Independent test of plug-ins, OAUTHBEARER and GSSAPI

A test that was independent of the implementation ran stock 4.4.0 and c0094bbd as separate processes on the same properties, and compared their answers.

## Method

- **Authorization:** 31 users whose plug-in permissions differ by one operation each sent about 95 raw requests, forwarded ones included. That gave 3,002 outcomes for each of the four combinations of a stock or Towline controller and broker.
  The clusters also had a principal builder, a PLAIN handler and both policies, which logged their arguments.
- **OAUTHBEARER:** 33 kinds of token and message, reauthentication, expiry, key rotation, an empty key set and a JWKS endpoint that answers 503.
- **GSSAPI:** five names under four configurations of the rules, with Apache Kerby.
- **Faults:** a revoked permission, and an authorizer and a policy that throw or hang.

Quota callbacks, config providers, metrics reporters, MBeans, TLS principals and controller failovers were not tested.

## Finds

All are fixed: [N-140](../bugs/network/N-140-token-subject-with-unicode-space.md), [N-141](../bugs/network/N-141-revoked-cluster-action-still-allowed.md), [N-142](../bugs/network/N-142-kerberos-rules-with-mechanism-prefix.md),
[N-143](../bugs/network/N-143-describe-share-offsets-closes-connection.md), [N-144](../bugs/network/N-144-unsigned-tokens-by-default.md) and [N-145](../bugs/network/N-145-streams-join-closes-connection.md).

## Differences that stay

| Case | Stock | Towline | Why it stays |
|---|---|---|---|
| Fetch with replica id -2, by a principal with only `CLUSTER_ACTION` | Denied | Allowed | The log comparison needs it, and that principal may fetch as a follower |
| No expected issuer | 4.4 does not start | Starts with a warning | An older release's file must work unchanged |
| A valid token with a malformed SASL extension, or whose expiry is over 292 years away | Refused or disconnected | Accepted | The principal is the token's |
| The authorizer throws | UNKNOWN_SERVER_ERROR | A denial, so a listing is empty | It is the documented rule |
| The config policy refuses a new topic's configs | The topic policy is not called | It is called too | The answer is the same |

## Changed tests

| Change | Verdict |
|---|---|
| 1d1a8e88 deleted the refusals of an authorizer and a policy class | Right. `CommandLineTest` now checks a class that cannot be loaded |
| 1d1a8e88 changed the refusals in `SaslTest`, `ConfigFileTest` and `SettingCatalogTest` | As strict; each still asserts a refusal that exists |
| 1d1a8e88 made the coordinator tests' topic filter asynchronous, and changed the testkit's logins | The same assertions |
| 5da12165 deleted the expected failure of D-161 | Replaced by `VerifiedReadTest`, `ResponseBuffersTest` and a check of a real process's descriptors. `HeavyClientTest` became stricter |
| 71962333 | Only formatting and imports |
