# N-693: a PEM key or chain with spaces stops start-up (open)

- **Found by:** an independent test of public reports (bitnami/containers#29026).
- **Symptom:** exit status 2 with "Input stream not contain valid certificates" if each line of an inline value ends in a space and a backslash. A PEM on one line with spaces, and files with indented lines or trailing spaces, are refused too, also in `--command-config`. Stock accepts all four.
- **Cause:** `KeyMaterial.openPem` only puts the boundaries on their own lines, and Netty's parser accepts no space in a body.
- **Left to try:** remove all white space from each body. No fix has been attempted.
- **Expected to fail:** `KnownTlsBugsTest.loadsPemTextWithSpaces`.
