# C-7: CI ran neither stock brokers under faults nor the burst

- **Found by:** a review of the checks at 6cf777d1.
- **Cause:** both existed only as commands.
- **Fix and tests:** `RandomFaultTest.keepsEveryGuaranteeWithStockBrokers` runs stock and mixed brokers. `ObserverBurstTest` delivers 50,000 records to
  300 observers, with 30,000 partitions.
- **Not covered:** those fault runs have no transactions (T-36) and no lost disks. The all-stock run requires no deletion by retention
  ([open-checks.md](../../open/checks.md)).
- **Cost:** three clusters of one to two minutes each in CI.
