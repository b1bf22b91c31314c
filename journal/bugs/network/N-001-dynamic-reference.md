# N-1: a reference in a dynamic value was ignored, and retention deleted records

**Found by:** an independent test of security, settings and memory bounds.

**How it showed:** `log.retention.ms=${env:RETENTION_MS}` was accepted as the cluster default. The broker used 7 days instead of 365, and
deleted ten-day-old records.

**Cause:** Validation skipped every value with `${`, but only the properties file was ever resolved. `EffectiveConfigs` dropped the text as
unparsable.

**Fix:** `NodeOverrides` resolves dynamic values for every consumer: topic defaults, throttles, connection limits, TLS stores and cordoned
directories. A broker refuses a reference that gives it no valid value, and `preflight` fails for a stored one. Another broker can still
lack the variable. Halting there would let one request to a controller stop every broker, so the keys that remove records take their safest
value instead.

**Test:** `DynamicReferenceTest`, `BrokerConfigChecksTest`.

**Cost:** A broker that cannot resolve its retention keeps all records, and its disk fills. A dynamic value can refer only to regular files, of 4 MiB in all.

**Of the same kind:** A reference can name any file, so no response shows a resolved value that is invalid, the file's provider parameters
outrank dynamic ones, and stock's system property limits the classes.

An independent check broke the first version twice. A dynamic `allowlist.pattern` with a long variable name overflowed the stack of every node,
so only the file's pattern applies, and a reference's parts have bounded lengths. And the node's own file could no longer refer to a named pipe.
