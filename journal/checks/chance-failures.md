# Tests that can fail by chance

One of 377 system tests failed in CI: a single `createTopics` got `TopicExistsException` just after a controller handover. The testkit and the
system tests were then read for steps whose outcome legitimately varies. The reading left out the request scripts, the packages `differential` and
`release`, and the comparison of configs. Only the first cause below has been seen to fail; the others come from reading.

| Cause | Remedy |
|---|---|
| A change that spans an election gets a timeout, or is resent and finds its own effect | `AdminOperations.applyChange`. `createTopics` still fails if the topic was listed before, and `deleteTopic` if it is never listed |
| A read reaches a broker that lacks an acknowledged change. `waitUntilServing` asked one broker, and accepted the registration of a killed process | `Cluster.waitUntilBrokersCaughtUp` reads each broker's metadata offset from ApiVersions, which stock reports too. `waitUntilServing`, `createTopics`, `deleteTopic` and `createAcls` call it |
| `kill -STOP` returns before the threads stop, so a paused node can still answer, or write while its volume is copied | `Node.pause` waits until every thread is in state T |
| A background thread writes the log, so a line can follow its effect | `Cluster.waitForLogText` |
| A broker that is delayed for 600 ms is suspected, and loses its leaderships and ISRs | `ClusterBuilder.disableBrokerTimeouts` where a test of something else names a leader, or `Waits.waitUntilAsserted` for a full ISR |
| `BalancerTest` took ten empty polls for the end of a topic | It waits for every acknowledged record |

Tests whose subject is a response keep the direct call: `ClientCompatibilityTest`, `ForwardedChangeTest`, `ControlPlaneTest` and the expected refusals.
Three tests that need the topic id keep it too. They have one controller and no fault.

## What can still fail

- Some tests promise that nothing moves with the default timeouts: `PausedVoterTest`, `StalledDiskTest`, the leader epochs of `ControllerSwapTest`, and
  the children of `RelayTreeTest`. A machine that delays a healthy node beyond those timeouts fails them. That promise is their subject.
- `DeposedLeaderTest`, `SuccessorLookupTest`, `GroupReadTest` and `ClientMatrixTest` keep the suspicion, and assume that it hits no other broker.
- `RandomFaultTest` can meet what remains of [R-8](../bugs/replication/R-008-diverged-tail-wins.md), where no election is safe. It demanded a recovery without an operator there, which no controller can give.
  `DivergenceOperator` now sends the documented unclean election, only after the controller's warning about diverged tails, and fails the run if that warning's own epochs or high watermarks decide the case.
  The run can still fail if the fault also restored a volume and that election takes the wrong tail, or on the waits of R-46 and R-47.

## Simulator and unit tests

All ten scenarios ran five or ten seeds in each of two JVMs, with different identity hashes (`-XX:hashCode=0` and `5`) and their own iteration orders of `Set.of`.
Every counter and the number of events were equal. So few seeds do not reach the rare paths.

A search of the unit tests for clocks, sleeps and unseeded generators found one such generator, which varies the pauses of `ControllerThreadTest`.
Their sleeps are polls or lower bounds, and their ports stay reserved. `SaslTest` and `ServerTest` each have one case that a stall of a second can fail.
