# N-17: a trust store without anchors halted the node

**Found by:** an independent test of security, settings and memory bounds.

**How it showed:** A trust store without a configured password was replaced by a PKCS12 bundle. The node exited with 70 within 5 s.

**Cause:** The store had an entry but no readable certificate, and the JDK reports that with an unchecked exception, which the reload did
not catch.

**Fix:** A trust store must yield an accepted issuer. No exception of a reload halts the node.

**Test:** `TlsTest.keepsItsTrustStoreIfTheNewOneHasNoReadableCertificate`.

**Cost:** Such a store also stops start-up.

**Of the same kind:** N-18.
