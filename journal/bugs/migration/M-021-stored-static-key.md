# M-21: a swapped broker applied a stored `log.retention.hours`, and deleted records

**Found by:** an independent test of the operator's procedures.

**How it showed:** A stock controller had stored that read-only key, which stock brokers ignore. After the swap, retention deleted all
two-day-old records despite `log.retention.ms=-1` in the file.

**Cause:** `EffectiveConfigs` looked up every synonym in the dynamic values.

**Fix:** Such keys are refused, and stored ones are ignored and reported. A stored retention that is longer still applies, because 0.2.0
applied it, and ignoring it would delete records at the upgrade instead.

**Test:** `ConfigRulesTest.storedRetentionHoursNeverShortenRetention`.

**Cost:** With such a longer value, a swapped broker keeps more records than stock did.

**Of the same kind:** `log.retention.minutes` and `log.roll.hours`.
