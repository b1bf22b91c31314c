# N-694: an empty `ssl.enabled.protocols` gives a node that refuses all TLS (open)

- **Found by:** an independent test of public reports.
- **Symptom:** the node starts and is unfenced, every handshake fails, and `preflight` reports nothing (3 of 3 runs). A client file with that line fails too. Stock uses the JDK's protocols.
- **Cause:** `TlsContext.build` enables the empty list.
- **Left to try:** use the JDK's default, as for the cipher suites. No fix has been attempted.
- **Expected to fail:** `KnownTlsBugsTest.enablesTheDefaultProtocolsForAnEmptyList`.
