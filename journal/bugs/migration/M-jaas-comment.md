# A comment in `sasl.jaas.config` stopped start-up

**Found by:** an independent test of the operator's procedures.

**How it showed:** The node exited with a syntax error.

**Cause:** The parser allowed only white space between tokens. By its source, stock also skips `//` and `/* */` comments.

**Fix:** `JaasOptions` skips both.

**Test:** `SaslTest.admitsExactlyTheValidLogins`.

**Cost:** None.

**Of the same kind:** The JDK reads JAAS files, and already skipped comments.
