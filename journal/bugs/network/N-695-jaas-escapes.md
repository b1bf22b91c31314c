# N-695: escapes in `sasl.jaas.config` give another password than on stock

- **Found by:** an independent test of public reports (fluss#2698).
- **Symptom:** after a swap, a Java client is refused if its password has a backslash before `t`, `b`, `f` or an octal digit (2 of 2 runs).
- **Cause:** stock and Java clients read a control or octal character there, and `JaasOptions.unquote` only drops the backslash.
- **Fix:** `JaasEntry` reads the entry with `StreamTokenizer`. Its words may have more characters than stock's, so that an unquoted `user_a@b` keeps working.
- **Same kind:** only the first PLAIN entry of a JAAS section gave users, and a login did not take its password from the module of the other password mechanism.
- **Cost:** such a password changes for a client that relied on 0.4.0, and an unquoted name or value with `/`, `'` or `=` is refused. At the end of a line, the `/` starts a comment instead, as for stock and Java clients. The changelog has the upgrade step.
- **Remaining difference:** if the modules of PLAIN and SCRAM both have a `username`, a login uses its own mechanism's, as in 0.4.0. Stock uses the first.
- **Test:** `JaasComparisonTest` compares over 5,000 random entries and several files with stock. `incidents/jaas-password-characters`.
