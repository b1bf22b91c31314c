# N-9: metadata was accepted until the controllers ran out of heap

**Found by:** independent tests of memory bounds and of suspected failures.

**How it showed:** At `-Xmx256m`, 420,000 ACLs or 2.4 million partitions ended all controllers, again at every start. A user without ACLs
did the same with 29 delegation tokens.

**Cause:** Each request was bounded, but not their sum.

**Fix:** The image keeps an estimate of its size (`MetadataSize`). After any client request, the engine discards the records if they grow it
beyond a fifth of the heap (`MetadataLimit`). Requests other than creations have a reserve, so that a full cluster can still be operated.
Tokens have a smaller share, in all and per requester.

**Test:** `MetadataGrowthTest`, `MetadataSizeTest`.

**Cost:** 1.2 million partitions need controllers with 1 GiB of heap in 12,000 topics, and 1.1 GiB in 100,000. A cluster above the bound runs, but creates nothing until its heap or
the bound is raised.

**Of the same kind:** Configs, quotas, SCRAM credentials and added replicas count too. An independent check then ended a combined node with 72,000 replicas, so each broker's replicas are bounded too, and found that a full cluster refused the coordinators' topics, which are now exempt. A controller does not know the heap of other nodes, and assumes that they have its own.
