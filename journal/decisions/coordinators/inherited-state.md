# Coordinator state that one broker inherits

**Problem** ([T-1131](../../bugs/transactions/T-1131-inherited-state-exhausts-heap.md)). Each of three brokers admitted twice its share, so a survivor loaded up to six shares, three quarters of its heap.
At 256 MiB and with the most replicas, 86 MiB on one broker passed, and 164 to 177 MiB ended it.

| Option | Most inherited state, with three replicas | Verdict |
|---|---|---|
| Divide the share by the replication factor | 2 shares | Not built. It refuses two thirds of the state that 0.4.0 admits |
| Count the followed partitions | 2 shares | Not built. A follower would have to load them, and the capacity is the same |
| Only refuse loads | Any bound | Not built alone. Admitted groups would have no coordinator after ordinary failures |
| Admit the led fraction of three shares | 3 shares, 96 MiB at 256 MiB | Chosen. New state loses a quarter of its bound, and growth half |

The third and second share exceed the pool by a quarter of the heap. The traffic pools have three eighths, and hold mostly direct memory. So this is no proof that all pools fit at once.

The fraction assumes that the partitions of other leaders are like a broker's own. Skew, a smaller heap, or state from stock or 0.4.0 breaks that, so loads stop at half of the heap too.
That bound is not a multiple of the share alone: `transaction_state` is 1/40 of the heap, and a stock cluster's ids that fit the heap must load.

A load now waits for the log's end to be committed before it reads. Before, the records of all waiting partitions were in memory together, uncounted. The read no longer overlaps that wait; the delay was not measured.
