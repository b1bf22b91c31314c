# C-500: The simulation accepts any refusal of a name with a tombstone

- **Found by:** an independent review of the checks
- **Symptom:** None. A controller that never released a deleted topic's name would have passed `ClusterScenario`.
- **Cause:** `AdminClients` took the tombstone alone for the reason of a refusal.
- **Fix:** A request that only validates must not be refused, and every tombstone must be gone once the brokers have recovered.
  During the faults the refusal is still accepted, since it depends on heartbeats that no metadata image shows.
- **Cost:** None.
- **Test:** `ClusterScenarioTest`.
