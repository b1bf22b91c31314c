# N-695: escapes in `sasl.jaas.config` give another password than on stock (open)

- **Found by:** an independent test of public reports (fluss#2698).
- **Symptom:** after a swap, a Java client is refused if its password has a backslash before `t`, `b`, `f` or an octal digit (2 of 2 runs).
- **Cause:** stock and Java clients read a control or octal character there, and `JaasOptions.unquote` only drops the backslash.
- **Left to try:** decode with `StreamTokenizer`. No fix has been attempted.
- **Expected to fail:** `KnownSaslBugsTest.decodesAJaasEscapeAsJavaClientsDo`.
