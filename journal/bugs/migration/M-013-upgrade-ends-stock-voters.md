# M-13: a feature upgrade ended the stock voters

**Found by:** an independent test of clusters with stock nodes.

**How it showed:** At `metadata.version` 3.6, a Towline leader accepted level 33, and both 4.0.2 voters exited.

**Cause:** Controllers register their supported levels only from 3.7, so they were not checked.

**Fix:** Until then, other voters count as Kafka 3.9.

**Test:** `UnregisteredVoterTest`.

**Cost:** From below 3.7, an upgrade beyond 3.9 takes two steps.

**Of the same kind:** The features that 3.9 lacks, such as `group.version`.
