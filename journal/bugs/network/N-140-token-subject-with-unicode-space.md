# N-140: a token's subject with a Unicode space became another user

- **Found by:** an [independent test](../../checks/plug-ins-0.4.0.md). No release has it.
- **Symptom:** a signed token whose `sub` was `admin` with U+2003 or U+3000 at one end got the super user `User:admin`. Stock keeps those characters.
- **Cause:** `String.strip` removes Unicode whitespace, whereas stock removes only the characters up to U+0020.
- **Fix:** `String.trim`.
- **Test:** `OAuthAuthenticatorTest.keepsUnicodeWhitespaceInTheUserName`.
