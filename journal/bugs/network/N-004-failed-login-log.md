# N-4: failed logins exhausted the heap through the log queue

**Found by:** an independent test of security, settings and memory bounds.

**How it showed:** About 250 PLAIN logins with a user name of 500 KB ended a node with 512 MiB. They need no credentials.

**Cause:** The message quoted the whole name, the queue bounded only the number of events, and escaping a control character was slow.

**Fix:** `BoundedLogQueue` queues finished text of bounded length, without the event's arguments or exception. Messages about logins and
denials quote at most 300 characters of a name.

**Test:** `LoggingTest.boundsTheTextThatWaitsForAStalledWriter`.

**Cost:** The logging thread formats its own line. Long lines are abbreviated.

**Of the same kind:** SASL mechanism names, resource names in denials, and exception messages.
