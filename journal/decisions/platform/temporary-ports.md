# The ports of `train` and `demo`

`towline train` failed on about one machine in a hundred with "Address already in use". It checked that twelve ports between
12,000 and 20,000 were free, and bound them later. The failed runs' logs were not available, so the cause is inferred: where the
ephemeral range includes those ports, a running node's outgoing connection can take the port of one that is not listening.

In a network namespace with the ephemeral range 12,000 to 20,020, and 3,000 connections opened after the check, 0.1.0 failed with that
message and the fix passed, in one run each.

A lower range alone depends on the machine's settings, and a retry repeats the whole run. Instead, a socket with `SO_REUSEADDR`
stays bound to each port without listening. The kernel then gives the port to no connection, a node can still listen on it, and a
stopped node's port still refuses connections, which failure detection needs.
