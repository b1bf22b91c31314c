# M-22: `preflight` passes a controller that cannot log in to the brokers

- **Found by:** an independent test of operations
- **Symptom:** After the swap and a common crash of stock brokers, partitions stayed offline.
- **Cause:** Log comparisons need credentials that a stock controller's file lacks, and nothing checked them.
- **Fix:** On a controller, `preflight` connects to every active broker as a comparison does, and fails otherwise. With
  `towline.controller.elect.last.known.leader` it warns.
- **Test:** `OperatorCommandsTest` (the passing check)
- **Cost:** None.
- **Same kind:** It checks the route and the login, not the ACLs.
