# D-18: after an upgrade from `metadata.version` 3.6, one full disk ends the broker (open)

- **Found by** an independent test of replication.
- **Cause.** The broker registered without its directories, so the controller cannot record the failure of one.
- **No fix yet.** Untried: register again in the same incarnation once the metadata supports directories, and then report all replicas.
- **Test.** `KnownBugsTest`, case `upgrade-omits-directories`.
