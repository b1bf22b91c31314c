# N-31: a conversion with an expired static certificate skipped its comparison with the quorum

- **Found by:** a review of the first fix of [N-29](N-029-restart-after-certificate-rotation.md), and then reproduced on real processes.
- **Symptom:** A stock broker had a dynamically rotated certificate, an expired one in its file, and the config of a deleted topic in its snapshot.
  After the swap it kept that snapshot, which is the cause of [R-48](../replication/R-048-orphaned-config-survives-swap.md).
- **Cause:** `ConversionCheck` connected with the file's stores, and took the failed handshake for an absent quorum.
- **Fix:** It connects with the stores that the node starts with.
- **Test:** `ExpiredCertificateTest.conversionComparesItsTopicConfigsWithTheQuorum`.
- **Cost:** If the comparison discards the copy of the metadata, a crash within the next minute leaves no stored stores, and the file must be corrected.
- **Same kind:** `towline preflight` and the other commands that take a node's file, which connect with the same stores. An independent test showed that `preflight` still exited with 1
  for the file's certificate. It now warns if stored stores replace that certificate: `ExpiredCertificateTest.everyNodeRestartsWithItsDynamicKeyStore`.
- **Limit:** `preflight` still fails for an expired certificate without a stored replacement, such as that of the inter-broker listener in a controller's file, although the node starts.
