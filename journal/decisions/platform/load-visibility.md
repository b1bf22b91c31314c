# Showing the load without cluster-sized periodic work

## Problem

In a trial of 0.3.0, one broker led all four hot partitions while `towline status` showed a healthy cluster. No page or series had a partition, a client or a group's lag.
The page was amber with 33 partitions refusing writes, and green while retention was paused. The leader also scanned every partition twice, and every topic's config,
for each metrics collection, which the MBean timer starts every 5 s.

## Options

None of the rejected options was built; their numbers are computed.

| Question | Chosen | Rejected |
|---|---|---|
| Series by partition and client | Each broker's ten busiest: at most 52 new series | All of them: 7,200 partition series on each of 1,000 brokers, and one for each of 40,000 client ids |
| The cluster's view | The leader reads a bounded value from each broker while someone looks, 100 reads a second on average at most | Heartbeats have no field for it. The command asking every broker would need credentials for the brokers' listeners, and a second implementation for the page |
| Sizes and hot partitions | The balancer's samples, which include stock brokers | Merging the brokers' top ten misses a topic that is spread thinly over all of them |
| Group lag | The coordinator asks the leaders, on demand, for 20,000 offsets at a time | A timer: 50 coordinators would ask 1,000 leaders for ever. The lag of fetch positions at the leader has no group, and misses a consumer that has stopped |
| Unhealthy partitions | `HealthTracker` compares two images, and inspects the changed topics | An index in the image would add work to the replay of every ISR change on every node, 1.2 million entries for a zone's outage |

The lag lookup names the broker and the leader epoch, so the leader does not confirm its leadership with its followers. It therefore returns the log end, not the high watermark.
A request pays one hash lookup and one `LongAdder` for its client id. That cost was not measured.

A scrape reads the balancer only while it is on or partitions move. Any query makes a balancer that is off sample for ten minutes, so a scrape would have kept it sampling.

## The time without a leader

The page showed 20 ms for an outage of 480 ms, because it subtracted the 500 ms between an idle leader's commits. A node cannot know when in that interval the leader failed.
It now shows two measured values: the time without a commit, and the part in which it knew that it had no leader. A paused node counts its own pause, so nodes still differ,
and the heading says so: for a pause of 3 s, the successor showed 540 ms and 35 ms, and the resumed node 3,091 ms and 18 ms. Timestamps from the log would agree on all nodes, but come from two clocks, and miss an outage without an election.

## Checks

With stock clients at 1,000 kB/s, 250 kB/s and 80 kB/s of values, `status` showed topics with 1.0 MB/s, 256 kB/s and 82.6 kB/s. Two reassignments under a throttle of 5 kB/s
were shown as stalled.

Chromium 156 rendered the page at 1,280 and 360 pixels, light and dark, live and after the node stopped answering. axe-core reported no violation, contrast included.
Client ids, group ids and racks with markup appeared as text. A generated report of 1,000 brokers has 0.7 MB and took 90 to 200 ms to render on a loaded machine,
so the page refreshes every 3 ms for each broker, and lists 100 rows with a filter. The first layout let one long rack name push columns out of view.

A real controller with 1,000 of `quorum-load`'s simulated brokers and 60,000 partitions served its report of 0.4 MB in 327 ms the first time, and then in 46 and 23 ms.
Chromium rendered it in 45 ms. Those brokers have no listener, so that run had no sizes or traffic; the collection from 1,000 brokers ran only in a unit test.
