# The benchmark runs production's broker code on shaped links

`quorum-load` showed a rebalance below a second where 300 real brokers took 4.9 s. Its brokers counted as stock, and loopback has no cost for a packet.

| Option | Result |
|---|---|
| Imitate Towline's registration and heartbeats | An earlier prototype took 9.2 s, with a p99 of 578 to 692 ms. Relays would need a second implementation |
| Production's classes with their own threads, images and files | Not built. By count, 1,000 brokers need over 20,000 descriptors, and 1,000 copies of the log and the image |
| **Production's classes with one event loop each, one shared replay and deduplicated pages** | 9.2 s, p99 668 ms, and 2 cores for 300 brokers. 1,000 start in 22 s, but are not yet shown to be free of the generator's limits |

The [baseline](../../measurements/shaped-link-baseline.md) has the runs.

- An HTB class takes a packet once, so only the node that accepted a connection is charged. A relay's upstream traffic is missing from its own link.
- The test kernel had no `netem`, so links have no delay, and additional hops look cheaper than they are.
- **Wrong guess:** that leaders need to propose only what a phase asks for. A suspect is readmitted only once most leaders propose it, and several
  rebalances stalled after false suspicions. Leaders now propose every live broker that the controller has removed. No run has yet confirmed that this ends the stalls.
- `bench/fleet` gives its 64 probe senders 8 keys of 8 topics instead of 64 topics, so that a poll describes as few topics as before.
