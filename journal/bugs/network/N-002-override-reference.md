# N-2: a reference in `--override` became the password

**Found by:** an independent test of security, settings and memory bounds.

**How it showed:** With `--override '...jaas.config=... user_admin="${env:NAME}";'`, the super user logged in with the text of the
reference, and not with the real password.

**Cause:** `ServerCommand` applied the overrides after `ConfigFile.load` had resolved references and aliases.

**Fix:** `ConfigFile.load` takes the overrides and merges them first.

**Test:** `ConfigFileTest.resolvesReferencesProvidersAndAliasesOfOverrides`.

**Cost:** None.

**Of the same kind:** `--override config.providers=...` and `--override broker.id=...` had no effect, and a reference in a replaced value
still had to resolve. Dynamic values: N-1.
