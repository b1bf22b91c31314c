# N-142: Kerberos rules that stock ignores gave other principals

- **Found by:** an [independent test](../../checks/plug-ins-0.4.0.md). No release has it.
- **Symptom:** with `listener.name.NAME.gssapi.sasl.kerberos.principal.to.local.rules`, a name that stock refuses logged in as `User:admin`. With `principal.builder.class` under that prefix, no rule applied, and every name logged in with its realm.
- **Cause:** both keys were read with the mechanism's prefix, which has no effect on them on stock.
- **Fix:** they are read with the listener's prefix only.
- **Test:** `KerberosNamesTest.ignoresKeysWithTheMechanismPrefix`.
