# N-144: OAUTHBEARER accepted unsigned tokens by default

- **Found by:** a review. No release has it; stock does.
- **Symptom:** if the server callback handler's key was missing or lacked a prefix, anybody could log in as any user, with only a warning in the log.
- **Cause:** stock's default handler is its unsecured one.
- **Fix:** start-up and `preflight` stop and name the key. Naming the unsecured class is accepted, and so is a JAAS option that starts with `unsecured` if no JWKS URL is set.
- **Test:** `SaslAdapterTest`.
