# N-29: no restart after a dynamic certificate rotation (open)

- **Found by:** an independent test of operations.
- **Symptom:** `listener.name.controller.ssl.keystore.location` was set dynamically, and the certificate in the properties file later expired.
  The restarted broker presented that one to the quorum, and exited. Stock 4.4.0 does too.
- **Cause:** Dynamic stores took effect once the node had caught up, which needs that connection.
- **What failed:** In dc18fc2b, start-up read the dynamic stores from the node's own metadata log, and alternated between them and the file's until it had caught up.
  In an independent test, a stored key with a trusted but unauthorized principal then locked the node out, even after that setting was deleted: its open connections kept that principal.
  With a long reload interval, the node also exited before it tried the file's stores. It was undone, since editing the file ends the original bug.
- **Left to try:** start with the file's stores, and use the stored ones only if the file's certificate has expired.
- **Expected to fail:** the first case of `SecuredClusterTest.reachesTheQuorumWithEitherItsStaticOrItsDynamicKeyStore`.
