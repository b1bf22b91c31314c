# N-40: a swap turned off authentication that stock enforced by a dynamic config

- **Found by:** an independent test of operations.
- **Symptom:** a stock 4.4.0 broker had the dynamic value `ssl.client.auth=required`. `preflight` passed with a warning. After the swap, a client
  without a certificate could write.
- **Cause:** stock applies such values from its snapshot at start-up. Towline reads them only from the file, and refused only their change.
- **Fix:** `preflight` and the conversion fail while a listener, TLS or SASL value of that broker differs from its file. Stores are applied, and are exempt.
- **Test:** `ListenerOverrideTest`, `ListenerOverrideCheckTest`.
- **An independent check of the fix** found that an unreadable log directory triggered the refusal long after the swap, and that `preflight` missed a deletion while the broker was stopped.
  The check now ends with Towline's first registration, and `preflight` reads the quorum's metadata.
- **Cost:** the swap also waits for the operator where stock does not enforce the value, as on 4.0.2, or with a JAAS entry.
- **Of the same kind:** a broker that 0.2.0 has converted is not checked again, since the file may have changed on purpose since. The changelog has that step.
