# Independent test of the controller's bounded steps

An independent test ran the [bounded steps](../decisions/controller/bounded-steps.md) on real processes of commit cf3cad. **It found no broken promise.**
Two librdkafka producers wrote throughout, with `acks=1` and with idempotent `acks=all`. Each run ended with a read of every partition, which was compared with the acknowledgements.

| Trial | Count | Result |
|---|---|---|
| SIGTERM of one broker, one or two racks, or all 6 brokers, with about 180 replicas each and minimum ISRs of 1 to 3. In 17 rounds the controller was killed, stopped or paused within 80 ms | 19 rounds | Every exit had status 143 and a confirmation, within 1.1 s. No stopped broker led or was in an ISR. None of 175,188 records was lost |
| The same with 3 stock 4.4.0 brokers among the 6 | 8 rounds | The same, within 11 s. None of 77,094 `acks=all` records was lost. 854 `acks=1` records were, which [known-issues.md](../../docs/known-issues.md) allows if a stock node takes part. They were not traced to their leaders |
| SIGTERM of all 3 brokers with about 10,600 replicas each, in 4 rounds with one stopped earlier and in 7 with a kill of the controller. They restarted in the order of their stops | 10 rounds | None of 163,500 records was lost |
| Pauses of a sole controller of 0.5 to 12 s, 2 to 300 ms apart; half of the brokers were stock in one run | 89 pauses | No broker was fenced or suspected |
| Pauses of the leader of three controllers, of 0.5 to 12 s | 18 pauses | No broker was fenced or suspected |
| A silent broker during pauses of 0.8 s, 0.2 s apart | 2 runs | A Towline broker was suspected after 3.8 s and fenced after 9.1 s. A stock one was fenced after 8.7 s |
| 1,500 deletions beside a paused replica, then a failover | 1 run | The 700 names that were tried were refused. The other 800 were reusable once the broker had resumed |
| Topic and default minimum ISR changes and a failover, with 1,500 leaderless partitions | 3 rounds | The outdated replica led nothing, and all recovered in 1.5 s. No `acks=all` record was lost, and `acks=1` records only in the round with SIGKILL |
| ElectLeaders for all partitions; for 1,530 listed ones, with empty and unknown topics | 27; 3 | No topic was repeated, and each listed partition had one result |
| ListPartitionReassignments of 21,000 partitions, unlisted and listed | 2 | Each partition appeared once |
| `balance status`, `balance plan` and two dry runs, on 4 brokers | 4 | Right exit statuses, within 1 s |

## A slower stop

A broker with over 100 replicas that leads nothing now waits until every active broker has applied its removal from the ISRs. Beside a stock broker, SIGTERM took 2.0 s, and 8.2 s while that broker was paused.
Release 0.4.0 took 0.3 s in both cases. Those are single runs. A broker that leads a partition has always waited so, and the documents allow 60 s.

## The adapted reproduction

[adapted-zones-rack-shutdown.patch](adapted-zones-rack-shutdown.patch) makes `zones/rack-shutdown-blocks-heartbeats` stricter. Its real brokers get 300 replicas, so that they take the new path.
It requires a confirmation for every real and simulated broker, and the failover of another, killed broker within 5 s. The first draft only printed that failover and the real brokers' confirmations,
and counted the remaining leaderships after the failover, when they could already have moved. This test corrected both.

| Build | Released, of 331 | Unconfirmed, of 2 | Failover | Verdict | With `CONTROL=1` |
|---|---|---|---|---|---|
| 0.4.0 | 0 | 2 | 10.6 s | Fails | Passes |
| cf3cad | 331 | 0 | 0.3 s | Passes | Passes |

## Changed tests

They were read, and not run against reverted fixes. None is weaker. The three expected failures of `KnownStepCostBugsTest` became assertions in `ControlledShutdownsTest`, `TombstoneCleanupTest` and `BrokerLifecycleTest`.
The other changes follow a renamed or moved method. The commits add no test of the tool's longer measurement timeout in `BalanceSession`, or of a refusal that `RefusedExpansions` looks up before its task has copied it.

## Leads

- `BalanceSession.printPlan` checks its timeout only while the status is incomplete. It would loop without end if each plan were incomplete and each status complete.
- `ExtensionStore.streamEntries` calls `subMap`, which copies a resource's sorted arrays into a tree. The cost is that of a whole shard, and was not measured.
- The step that begins a shutdown changes every partition of the topics with an `acks=1` backlog, and can be split. No trial aimed a failover between its batches.
- In 1 of the 10 rounds with 10,600 replicas, the ISRs took about 13 s to fill, while a broker reported `CPU_BOUND`. The cause was not found.
- Large AlterPartition requests ran only as part of these restarts. Balance commands on 1,000 brokers, relays and stock 3.9 and 4.0 were not tried.
