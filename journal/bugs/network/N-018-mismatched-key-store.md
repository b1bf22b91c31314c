# N-18: a key store whose key does not match was put in use

**Found by:** an independent test of security, settings and memory bounds.

**How it showed:** After a renewed certificate was deployed with the previous key, every handshake failed.

**Cause:** Only the certificate chains were checked.

**Fix:** `KeyPairs` checks each private key against its certificate at every load.

**Test:** `TlsTest.keepsItsKeyStoreIfTheNewKeyDoesNotMatchItsCertificate`.

**Cost:** Such a store also stops start-up.

**Of the same kind:** JKS and PKCS12 stores accept such a pair too, and `preflight` passed it.
