# N-29: no restart after a dynamic certificate rotation

- **Found by:** an independent test of operations.
- **Symptom:** `listener.name.controller.ssl.keystore.location` was set dynamically, and the certificate in the properties file later expired.
  The restarted broker presented that one to the quorum, and exited. Stock 4.4.0 does too.
- **Cause:** Dynamic stores took effect once the node had caught up, which needs that connection.
- **Fix:** Start-up reads the controller listener's dynamic stores from the node's own metadata log (`StoredTlsSettings`), so no secret is stored anywhere new.
  That copy can be outdated while the file is right. Until the node has caught up, the listener therefore uses the file's stores in every third reload interval.
- **Test:** `SecuredClusterTest.reachesTheQuorumWithEitherItsStaticOrItsDynamicKeyStore`.
- **Cost:** With TLS to the controllers, start-up replays the stored metadata once more. Stored settings that the quorum refuses delay it by 10 s.
- **Same kind:** The file's stores must still load, and commands that take a node's file connect with them. `preflight` reports an expired certificate there.
