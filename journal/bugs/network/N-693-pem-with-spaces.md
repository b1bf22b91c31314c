# N-693: a PEM key or chain with spaces stops start-up

- **Found by:** an independent test of public reports (bitnami/containers#29026).
- **Symptom:** exit status 2 with "Input stream not contain valid certificates" if each line of an inline value ends in a space and a backslash. A PEM on one line with spaces, and files with indented lines or trailing spaces, are refused too, also in `--command-config`. Stock accepts all four.
- **Cause:** `KeyMaterial.openPem` only puts the boundaries on their own lines, and Netty's parser accepts no space in a body.
- **Fix:** `PemText` finds the blocks of keys, chains and trust stores, and the JDK decodes them. Netty's parser is no longer used.
- **Same kind,** from the comparison with stock: header lines, other numbers of dashes, the labels `X509 CERTIFICATE` and `TRUSTED CERTIFICATE`, and a file with text that is not UTF-8 were refused.
  An authority whose lines were commented out with `#` was trusted, although stock ignores it.
- **Cost:** a certificate with any other character in its body is skipped, as on stock. The changelog has the upgrade step.
- **Test:** `TlsComparisonTest` compares handshakes with stock's, for 16 forms inline and in files. `incidents/inline-pem-with-spaces`, `incidents/client-properties-files`.
