# N-870: a quota callback missed removals, and a first ShareFetch had no quota

- **Found by:** reading, in an independent test of access control. Neither was shown on real processes.
- **Symptom:** after a failed update, the plug-in kept a quota that had been removed. A connection's first ShareFetch was not limited.
- **Cause:** the repeated update compared the quotas with none, which shows no removal. `CallbackQuotas` waited for the lookup only at a Produce or Fetch.
- **Fix:** `QuotaAdapter` keeps each change until the plug-in has taken it. A ShareFetch waits too.
- **Cost:** a value that the plug-in refuses with an exception is offered again at each later change of the quotas, and not before.
- **Test:** `QuotaAdapterTest`, `CallbackQuotasTest`.
