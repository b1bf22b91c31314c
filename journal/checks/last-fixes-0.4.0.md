# Independent test of the last fixes and changed tests of 0.4.0

The build was 684ebd5e. The test read each fix for ways to break it, and tried those on separate processes on loopback. It used the harness of `known-bugs/mixed`,
librdkafka 2.14, the Java client 4.4, stock 4.4.0 and release 0.3.0, on four cores of a busy machine.

## Finds

### A deposed leader lists an outdated end offset (6cdf6b87)

- **Setup:** three controllers and three brokers with default timeouts and an authorizer. The brokers' principal has `ClusterAction` on the cluster, and no `Describe`.
  The manual asks for both, but `HighWatermarkQuery` supports the former alone. Broker 1 leads 101 partitions.
- **Fault:** one network partition isolates the active controller together with broker 1.
- **Result:** the successor acknowledges offset 1 with `acks=all` after 2 s. Broker 1 then answers a ListOffsets for all 101 partitions with the end offset 1 and no error, in 2 of 2 runs.
- **Cause:** after a denied DescribeQuorum, the read index comes from a Fetch. `LeaderConfirmation` does not hold that, so a deposed controller answers until it resigns after 3 s.
  `ControllerProbe.verifyImage` takes the answer as proof. Retention trusts the same read index, which was not run.
- **Controls:** with `Describe`, or with 100 partitions, broker 1 answers NOT_LEADER_OR_FOLLOWER. An all-stock cluster lists the outdated offset too.
- **State:** fixed in 51317ace, and [tested again](#second-test-the-fixes-of-both-finds).

### A client with a current broker list gets duplicates (d10d446c)

- **Setup:** librdkafka clients read their broker list while broker 3 restarts. They refresh it 130 s after its return. Suspicion is off, so that no coordinator moves.
- **Fault:** broker 2 pauses for 2.6 s during a listing.
- **Result:** two of three clients get each of broker 3's groups twice, without an error, at both pauses of one run. [Q-181](../bugs/quorum/Q-181-outdated-broker-list.md) covered only a late request to the returned broker, before a refresh.
- **Cause:** the connection to broker 2 keeps the old list for 10 minutes. Its forwarded listing arrives over 2 s after the client's own, so broker 3 answers both.
- **Controls:** there was no duplicate without a pause, in 16 pauses without the restart, or on release 0.3.0. Stock forwards no listing.
- **State:** [fixed](../decisions/coordinators/listing-forwarding.md#late-forwards) in bac3ed8f, unless clients share an id.

In a further control run, broker 1 ended directly after its pause. The shell that had started the cluster ended in the same second, and the logs were not kept. That was not traced, and did not recur.

## What held

| Change | Runs | Result |
|---|---|---|
| Forwarded listings | 18 groups and transactional ids; idle and active clients; a client that may describe half of them; brokers with only `ClusterAction` | From 70 s after the return, no entry was missing, repeated or unauthorized |
| | The returned broker runs 0.3.0 | It takes each forwarded listing for a query: up to 18 duplicates for 60 s. Then librdkafka misses its groups, as in that release |
| | The returned broker runs stock | librdkafka misses its groups after 60 s, and at once if the brokers lack `Describe`. All-stock misses them at once |
| | Java's first `listTransactions` after the return | Fails with `Unexpected key set`, also on all-stock. The next is exact |
| Elections (5a053851, c2390b21) | 80 outages of all three brokers, in random order, with paused followers, mostly erased witnesses and 29 controller restarts. Producers wrote 24 partitions with `acks=all` and `acks=1`. In 45 outages, one broker ran 0.3.0 | All 35,344 acknowledged records kept their offsets. In one outage, two partitions waited for the unclean election of [R-8](../bugs/replication/R-008-diverged-tail-wins.md) |
| A copy that ran stock (d2c5dedc) | The lagging voter is paused or down while the copy registers and then catches up, or reboots; a dynamic quorum; five voters | The original recovered in all five, and nothing was lost |
| | A rollback in place and a second swap beside a paused voter, then a restart with one voter down | No needless recovery |
| Registration (6cdf6b87) | A second process with a live broker's id; then the first is paused | The second exits at its timeout. Started again, it registers after the fence, and the first exits when it resumes |

Not tested: a real loss of unsynced writes, a changed minimum ISR during the outages, a rollback of all nodes after crashes, a fence that outlasts the registration's timeout, and listings by other clients.

## Changed tests

These verdicts are from the diffs. No test was run against a planted bug.

### From 06c3cfa2 to 4bd24fa7

| Test | Change | Verdict |
|---|---|---|
| The fault harness's `DivergenceOperator` | Requests the unclean election when a controller logs diverged tails | As strict for records. **Weaker** for availability, by R-8: such a partition failed the run, and is now counted without a limit. It takes the last epoch that could commit from the controller's own warning, so it would accept a bound that is too high. `LogComparisonTest` and `DivergedLogsTest` check that bound |
| `RecordCheck` and `CleanupCheck`, without final reads | Report fewer absent records and gaps | As strict: `Report` fails every such history on `recovery`, and the others are checked as before |
| `RecordCheck` and `RecordProducer`, an undecided retry | Only counted if stock led the partition after the record's retention | **Weaker** beside stock, by the documented refusal. As strict without a stock broker |
| `RecordCheck`, a late retry's wrong offset | Only counted under that condition, if the record was read at a later offset | **Weaker** beside stock, by [R-14](../bugs/replication/R-014-deleted-divergence.md), which has no expected-to-fail test. It does not check that a stock broker gave that acknowledgement. A lost record still fails |
| `EndOffsetCheck` | A stock leader's first end offset in an epoch may be lower | **Weaker** beside stock, by any distance. Later replies must reach the earlier maximum. At 4bd24fa7, neither the guarantee nor the known issues had that exception |
| The simulator's `DivergenceOperator`, `RecordTracker` | Elects in fewer states; checks the blocked epochs | Stricter |
| `KnownElectionBugsTest` | Adds a controller failover | As strict: the former history is decided now |
| `KnownListingBugsTest`, `ListingClaimsTest`, `SentClaimsTest` | Q-181's remaining case replaces the fixed one; claims are renewed | As strict. `GroupReadTest` has the fixed case |
| `FailureDetectorTest.leavesTheIsrToALeaderOfAnEarlierRelease` | Removed with its code | Acceptable: 0.3.0 registers the feature whose absence it tested |
| `StockFeatureTest`, `GroupFeaturesTest`, `NodeFormatterTest`, `FirstStartTest` | No refusal of share groups, streams groups or tiered topics; another reason for a refused first start | As strict: those are served now, and the remaining refusals are asserted |
| `ControlPlaneScenario`, `ShareScript`, `ExactlyOnceStreamsTest` | Compare all APIs with stock's; check the tool at each step | Stricter |
| `TieredSwapTest`, `TieredStorageTest`, `SimulatedStore` | Also read committed records; a second history; damaged indexes | Stricter |
| `ClusterScenarioTest` | No longer expects a read of the remote leader epoch index | As strict: no broker reads it |
| The cases of D-180, D-200 and Q-13 in `known-bugs` | Stock uploads; no preferred election; another harness | As strict: `TieredSwapTest` has the fixed part of D-180, and the final conditions are the same |
| `Reassigner` | Chooses distinct racks | As strict: in the fault harness, each broker has its own rack or none |
| `FullLeadersTest`, `TopicFixture`, `Archives`, and 313163ad, 5e445bc5, 3875b420, 1f09ab7c and 1c521ed5 | Added, moved or renamed code | As strict. For the five commits, the removed and added tokens were compared |

### The simulator since 3a880973

| Test | Change | Verdict |
|---|---|---|
| `SimulatedBroker`, `SimulatedCoordinators`, `DataPlaneHandlers` | Production's `BrokerCore` replaces the simulator's own assembly | Stricter: more production code runs, and the check of each image remains |
| `LeaderRotation`, `TransactionDelays` | Leaders move during half of the delays of EndTxn and markers | Stricter: the delays have the same range |
| `KnownCompatibilityBugsTest`, five cases of T-48 and T-72 | Moved to `RetryComparisonTest` | Stricter: they must pass. The open part of each bug is expected to fail there |
| `KnownCompatibilityBugsTest`, kafkajs's equal send | Replaced by tests of its refusal | Stricter: they must pass |
| `KnownCompatibilityBugsTest`, T-55 and T-73 | Only with stock's state, and only for unrecognized franz-go | As strict: those are the documented remainders |

## Second test: the fixes of both finds

The build was a8df8a4a with the change of 51317ace, so it had both fixes. The method and harness were the same, with librdkafka for the listings. Each row is one run unless it says otherwise.

### Find: a paused forwarding broker causes a silent miss for clients that share an id (bac3ed8f)

- **Setup:** two librdkafka clients have one id, which has not listed before. One read its broker list at broker 1 during broker 3's restart, over 75 s earlier. The other has a current list. Suspicion is off.
- **Fault:** broker 1 pauses for 4 s. The current client lists at the start of the pause, and the outdated one 3.5 s later.
- **Result:** the outdated client misses all of broker 3's groups without an error, in 6 of 20 pairs, and in each of three runs. Its next listing was exact in the one run that repeated it.
- **Cause, by reading:** the resumed broker can handle the later request first. It has then seen one connection, and sends an exclusive forward. Broker 3 drops that, because the other client has asked it.
- **Controls:** none of 16 pairs missed an entry without the pause, with distinct ids, after an earlier listing of the current client, or on 684ebd5e. On 0.3.0 and on an all-stock cluster, the outdated client misses those groups without a pause too.
- **State:** open. The two listings overlap, so it is a further path to the case of [Q-181](../bugs/quorum/Q-181-outdated-broker-list.md) in which another client with the same id lists at the same time. No test has this order of requests.

### What held in the second test

| Fix | Runs | Result |
|---|---|---|
| Late forwards | The first test's reproduction | All 12 listings during four pauses were exact |
| | Clients that share an id and list 3 to 4 s apart without a pause: an outdated and a current one, an outdated one and short-lived ones, and two that read their lists during different restarts | All 24 listings were exact, as were four of a single outdated client |
| Read index | The first test's reproduction, without `Describe`: current controllers (two runs), 0.3.0 controllers (two runs), an active controller that was rolled back to 0.3.0, and stock controllers. Also 0.3.0 controllers with `Describe` | Broker 1 answered NOT_LEADER_OR_FOLLOWER in all seven. On 684ebd5e, the same script got the outdated offset |
| | Without `Describe`, the current leader cannot reach one follower, under current and under 0.3.0 controllers | It listed the correct end offset, in requests for 101 partitions |
| Access to DescribeQuorum | 48 combinations: no ACL, `ClusterAction`, `Describe`, or `ClusterAction` with a denied `Describe`; three client ids; at the controller, and through a current, a 0.3.0 and a stock broker | Without `Describe`, only `ClusterAction` with a `towline-query-` id at the controller is answered. A denial of `Describe` does not prevent that, but such a principal can fetch the whole metadata log |

Not tested: the read index's other users, such as retention, under 0.3.0 or stock controllers without `Describe`. By reading, they still use the unconfirmed Fetch there; the manual requires `Describe`.
Also not tested: late forwards of transaction listings or of the Java client, pauses with suspicion on, and the interval before a rolled-back controller has registered.

### `DivergedLogsTest` (794c41ff)

**As strict.** The change sets `towline.replica.stall.timeout.ms=0`, and changes no assertion, step or timeout. The setup needs the paused broker 102 in the ISR, so every former run that passed had the same ISR.
The setting also turns off the removal of slow followers after the reboot, on which no assertion depends.

With a delay of 3 s added while broker 102 is paused, the former test timed out waiting for the append on that broker, as it had on a loaded machine. The new test passed its three cases with and without that delay. It was not run against a planted bug.
