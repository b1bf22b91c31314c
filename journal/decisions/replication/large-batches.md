# Memory for large batches

**Problem.** A response holds its first batch whole, in direct memory that counted toward `cluster_traffic`, an eighth of the heap. A batch of 30 MB at 256 MiB could never be sent
([R-646](../../bugs/replication/R-646-large-batch-stops-replication.md), [T-647](../../bugs/transactions/T-647-group-record-never-replicated.md)), and two responses of 60 MB at 1 GiB evicted each other ([N-648](../../bugs/network/N-648-followers-evict-each-other.md)).

| Option | Result |
|---|---|
| Lower the append limit to what `cluster_traffic` can send | Not built. Stored batches would stay stuck, and a group of 27.9 MB, which 0.4.0 replicates at 256 MiB, would leave heartbeats no room |
| Give coordinators the producers' limit, 16 MiB at that heap | Not built. It refuses that group |
| Let one response exceed the share without a bound | Not built. The leader's direct memory or the follower's heap would run out, which ends the process |
| Stream the batch in chunks | Not built. It removes the leader's buffer, but a follower still holds the response and its cached copy, so a limit remains |
| **A pool of its own, a quarter of the direct memory, whose size is also the limit of every append** | Chosen. Three batches of 60 MB at 1 Gbit/s commit in 1.7 s each without a closed connection, in one run; two of them timed out before |

The shares that use direct memory then add up to 5/8 of it. A quarter is also the most that `group_state` admits by default, and leaves a follower room for the frame and its copy.

In that pool, a requester never evicts a transfer that makes progress, since it can wait: its response omits that partition, and is delayed by 10 ms if it has no other records.
The stall time is 5 s instead of 100 ms, because a socket accepts bytes in steps of up to megabytes. Ordinary responses to nodes keep 100 ms, but sent bytes now restart it.
Clients get no such credit, since many slow readers could otherwise hold their share.

**Limits.** The waiting followers have no queue, so a steady flow of smaller large batches can delay a larger one. Each retry of an uncached batch verifies its checksum again.

## The follower's side

With only that pool, a follower of 256 MiB exited with OutOfMemoryError when six leaders each sent it a stored batch of 50 MB over 2 Gbit/s. Three leaders did not end it.
`LargeResponseGate` now stops reading a response above 12 MiB while others fill a quarter of the heap, and the same follower catches up. Each was run once.
A single response may exceed that quarter. Its pool is not the sender's, since two brokers could then each hold what the other waits for.
A paused response delays its leader's other partitions, for up to a request timeout if the admitted response stalls. [R-1321](../../bugs/replication/R-1321-catch-up-exhausts-heap.md) added a separate pool for a catch-up's responses of 2 to 12 MiB. Other smaller responses are still not counted.
