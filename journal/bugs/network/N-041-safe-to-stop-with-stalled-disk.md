# N-41: `safe-to-stop` counts an idle replica whose disk is stalled

- **Found by:** an independent test of operations.
- **Symptom:** With one of three brokers' file systems frozen and no producer, the command said "Safe" for another. After that one stopped, `acks=all` timed out.
- **Cause:** Neither ApiVersions nor a metadata fetch needs the disk, and a broker measures its disk only by appends.
- **Fix:** The command sends ApiVersions with the client id `towline-disk-probe`. `DiskProbe` answers it only after it has written and synced a file in the metadata
  directory and each online log directory. A periodic probe that raises a suspicion was not chosen: it would write on idle disks, and could move leaderships.
- **Test:** `SafeToStopTest.idleBrokerDoesNotCountWhileItsDiskIsStalled`. The original case now exits with 1. So does a failed directory that nothing has written to yet;
  once it is offline, the broker counts again. Stock and 0.2.0 peers still count.
- **Cost:** A sync over 3 s makes the command exit with 1. Anyone who can authenticate can cause one sync per directory and second. A result is reused for up to 1 s.
- **Of the same kind:** Stock and 0.2.0 brokers ignore that client id, so their disks stay unchecked.
- **Second fix:** A review found that a SASL listener ran the probe before authentication. It now answers such a request without a probe, and the command logs in
  (`SafeToStopTest.saslListenerProbesItsDisksOnlyAfterAuthentication`). A broker on which it cannot log in does not count, because its disks are unchecked. Closing the
  unauthenticated connection was rejected: the command of 0.3.0 would never say "Safe" during a rolling upgrade. That command no longer checks such a broker's disks.
