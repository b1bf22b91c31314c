# N-29: no restart after a dynamic certificate rotation (partly open)

- **Found by:** an independent test of operations.
- **Symptom:** `listener.name.controller.ssl.keystore.location` was set dynamically, and the certificate in the properties file later expired.
  The restarted broker presented that one to the quorum, and exited. Stock 4.4.0 does too.
- **Cause:** Dynamic stores took effect once the node had caught up, which needs that connection.
- **What failed:** In dc18fc2b, start-up read the dynamic stores from the node's own metadata log, and alternated between them and the file's until it had caught up.
  In an independent test, a stored key with a trusted but unauthorized principal then locked the node out, even after that setting was deleted: its open connections kept that principal.
  With a long reload interval, the node also exited before it tried the file's stores. It was undone.
- **Fix:** `StartUpStores` chooses once, before any connection. It takes the stored stores only if the file's certificate has expired, the stored one has not, and the stored
  trust store rejects the file's: the JDK accepts an expired certificate that is itself a trust anchor. Commands that take the node's file choose alike.
- **Regression:** In an independent test, an outdated stored trust store replaced the file's correct one, on a listener that requests no client certificate, and the broker exited.
  The file now wins if it alone trusts an authority, other than an issuer of its expired certificate. If such a file's certificate is requested, the file must be corrected, as before the fix.
- **Test:** `ExpiredCertificateTest.everyNodeRestartsWithItsDynamicKeyStore`, `StartUpStoresTest`.
- **Cost:** The controller listener's stores load twice at start-up. With an expired certificate, the metadata is replayed once more.
- **Same kind:** [N-31](N-031-conversion-with-expired-certificate.md).
- **Limit:** A node cannot use a setting that its disk lacks. A broker writes its copy of the metadata once a minute and at a clean stop.
- **Second fix,** for a certificate that has not expired but is no longer trusted. Locally that equals a corrected file beside outdated stored settings, so `QuorumTlsProbe` asks the controllers:
  if one refuses the selected stores and none accepts them, the node takes the stored or the file's stores that one accepts. It still chooses once, and never leaves stores that work.
  - **Cost:** one TLS handshake and ApiVersions with each controller at a start, and for each command that takes a node's file. That takes 3 s if none accepts and one is silent.
  - **Open:** the probe needs a running controller. Without one the local rule decides, and a node that then cannot join needs another restart.
    Left to try: repeat the probe until the first connection to the quorum. Expected to fail: the third case of the following test.
  - **Test:** the first case of `SecuredClusterTest.reachesTheQuorumWithEitherItsStaticOrItsDynamicKeyStore`.
- **Third fix,** after an independent test of the rule for authorities: a retired authority that only the file trusts passed for a new one, so the expired certificate stayed. The node now takes the stored key store
  with the file's trust store, if that accepts it. Test: `StartUpStoresTest.replacesAnExpiredCertificateBesideARetiredAuthority`.
