# M-29: `preflight` passes although the brokers deny a log comparison

- **Found by:** an independent test of the operator's procedures.
- **Symptom:** After the swap and a crash of both stock brokers, their partition stayed offline.
- **Cause:** The check sent ApiVersions, which needs no permission.
- **Fix:** It sends a Fetch that needs the comparison's permissions: READ on each topic of a stock broker, and CLUSTER_ACTION on a Towline one.
- **Test:** `ComparisonCheckTest`.
- **Cost:** A denial appears in the broker's authorizer log.
