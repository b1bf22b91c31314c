# Detecting half-open connections

A node that waits for a response sends nothing. If its peer has lost the connection, and the reset did not arrive, it waits until the request's timeout ([R-1110](../../bugs/replication/R-1110-half-open-connection.md)).

## Options

Only the last one was built. The other figures are computed, for a broker with 999 leaders whose idle polls last 15 s: about 67 polls a second.

| Option | Result |
|---|---|
| A timeout for a response's first byte | It closes the connections to a peer that is merely slow, which adds to an overload. Each API needs its own value |
| Keep-alive after 1 s on every connection | At least 999 probes a second, and as many acknowledgments. Idle packets would again grow with the cluster |
| Keep-alive after 1 s while a request is outstanding | The same, since a poll is always outstanding |
| Keep-alive from 1 s after the request's own maximum wait | No idle probes. But every poll names the idle wait, so a busy connection would be probed only after 16 s |
| **Keep-alive once a response takes 1 s longer than the previous one** | No idle probes, and a busy connection is probed after 1 s. The transport needs no knowledge of the API |

The estimate decides only when to probe, so a wrong one costs a packet. The peer's kernel responds, however slow its process is. A connection fails only on a reset, or after 127 unacknowledged probes in a row, one a second.
The interval between acknowledged probes doubles up to 8 s. A response that arrives in time costs no system call.

## Measurements

Three brokers in one network namespace, with one partition. The figure is the longest `acks=all` write after the firewall rule's removal. The builds ran alternately, with two rejections in each run.

| Rule between the leader and its followers | Before | After |
|---|---|---|
| Reject with a reset for 1 s | 29.5 to 29.7 s, in two runs | At most 0.1 s, in three runs |
| Drop for 1 s, the control | 0.1 s | At most 0.1 s |

One more run had `replica.fetch.wait.max.ms=15000`, the idle poll of 1,000 brokers. The kernel counted the probes of all nodes.

| Phase | Result |
|---|---|
| 5 s of writes | 0 probes |
| The first 17 s without writes | 8 probes, for two followers |
| The next 30 s | 0 probes |
| The leader paused for 2.5 s | 5 probes, and no reset |
| A rejection of 0.3 s during writes, three times | The next write took 0.7 s each time |

The probe rate of a large cluster with sporadic writes was not measured. By the rule, each poll that follows a shorter one costs up to four probes.
