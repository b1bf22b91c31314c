# N-8: shrunk fetch sessions exhausted the heap

**Found by:** an independent test of security, settings and memory bounds.

**How it showed:** A user without ACLs opened sessions of 25,000 partitions and forgot all but one. About 450 of them ended a node with 256
MiB.

**Cause:** A session released the bytes of forgotten partitions, but its hash tables kept their capacity.

**Fix:** It replaces its collections when less than half of their peak remains.

**Test:** `FetchMemoryTest.freesTheTablesOfASessionThatForgetsItsPartitions`.

**Cost:** None.

**Of the same kind:** A closed session, which its timer keeps for up to 30 s, held its tables too. N-16 is the same mistake for a
connection.
