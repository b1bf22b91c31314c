# M-2: a starting controller halted stock brokers

**Found by:** an independent test of clusters with stock nodes.

**How it showed:** After all controllers had stopped, the first one to start answered Fetch with CLUSTER_AUTHORIZATION_FAILED. Every stock
broker that an ACL permits, and not `super.users`, halted.

**Cause:** The authorizer had one answer for "denied" and for "the ACLs are not loaded".

**Fix:** `Authorizer.canDecide` tells them apart. The connection checks it before any handler, and closes, which every client retries. A
forwarded request of such a user gets NOT_CONTROLLER.

**Test:** `LoadingSecurityTest`, `ClusterSecurityTest`.

**Cost:** None.

**Of the same kind:** FetchSnapshot, registrations, heartbeats, Envelope and the admin APIs of controllers were denied in the same way.
