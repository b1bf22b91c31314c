# A registered peer version

**Problem.** Release 0.3.0 could not tell its own nodes from those of 0.2.0, so three places compared the JAR checksum in a peer's incarnation id with
their own, and treated any difference as 0.2.0. A review of the code found that every later rolling upgrade would turn on those fallbacks: followers list all
their partitions every 5 s, a refused ISR expansion writes a record, and a cluster default that breaks 3.9's `kafka-configs` is stored beside stock brokers.

| Option | Result |
|---|---|
| More marker bits in the incarnation id | Rejected. Only 24 bits are free, two formats use them, and 0.3.0 would not recognize a third |
| A private API or ApiVersions entry | Rejected. Towline adds nothing to the protocol, and the answer would describe one connection, not every voter |
| A finalized feature | Rejected. A stock node could no longer register, which prevents a rollback |
| **A supported feature that is never finalized** | Chosen. `towline.peer.version` has the range 0 to N. Every controller stores the ranges of a registration, also of features that it does not know |

`PeerCapabilities` is the only reader. A Towline incarnation id without the feature counts as 0.3.0, since rolling upgrades start only from that release.
The JAR checksum stays in the incarnation id for the status page alone.

**Limit.** A registration describes the latest process that registered. After a rollback, the node runs before its new registration commits. A decision that must
be safe in that interval needs evidence from the connection itself.
