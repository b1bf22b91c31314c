# D-19: partitions of a removed directory stayed offline

- **Found by** independent tests of storage, replication and operations. With ELR, even an unclean election did not bring them back.
- **Cause, fix, test and cost.** Those of [D-1](D-001-removed-log-directory.md): the broker registered as clean although logs were absent.
