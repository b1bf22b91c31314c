# The fan-out takes its threads and its log as arguments

**Problem.** A review found that no seeded run executed `raft.fanout`. The simulator passed an observer's Fetch to the consensus core, which production
never does, because `FanOut` read the system clocks and created event loops. It also tested the leader role and called the leader's policy directly, so no
other node could serve committed records through it.

| Option | Result |
|---|---|
| Netty's `EmbeddedEventLoop` in the simulator | Not built. The fan-out also reads the wall clock, and would have a second scheduler |
| The shared `EventLoopScheduler` | Rejected. It halts the process on an exception, whereas a failed reply to one observer is only logged |
| **`FanOutResources` and `CommittedLogSource`** | Chosen |

`FanOutResources` has the threads and the buffer factory. A `FanOutThread` is a `Scheduler` that can adopt a connection. The simulator uses heap buffers, because a killed
process releases none. The round robin among throttled observers counts replies instead of reading `System.nanoTime`.

`CommittedLogSource` decides whether a view may be served and with which reply, and reads the bytes outside the tail. `DirectoryLogSource` is the only one.
It has since come to serve followers and brokers too: see [relay-tree.md](relay-tree.md).

The leader's path has no new thread hand-off, lock or copy for a reply, and each interface has one implementation in a server. Its speed was not measured again.

**Not simulated.** The simulated network has no bandwidth limit, so `SendBudget` limits only the reply rate. Moves of connections between threads and stalled writes need real sockets.

**What failed.** `ScriptedQuorum` first used the fan-out too, and three of its tests failed, so only its scripts still use the core's path.
In `damagedDownloadIsNotInstalled`, the follower caught up without the damaged snapshot, which the fan-out verifies before it is sent. The other two had a different sequence
of random numbers, and were not traced: `idleStockLeaderIsNotSuspectedEarly` ended its set-up under another leader, and in one seed of `commitsAfterAHandoverAlthoughEveryDiskIsSlow`
no leader lasted with writes of 2.4 s. That resembles Q-42, and suggests that this test passes only for some seeds.
