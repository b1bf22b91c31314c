# Journal

The journal records why Towline is built as it is: each problem, the options with their numbers, and what failed. An entry describes the
time at which it was written. [docs/](../docs) describes today's product.

## Open work

- [Suspicions and checks that are still open](open/checks.md)
- [What each remaining limit needs](open/remaining-limits.md)
- [Speed targets that are still missed](open/speed-gaps.md)
- [Targets of releases 0.5.0 and 0.4.0](open/targets.md)

## Design decisions

### Quorum

- [The commit latency of one small change](decisions/quorum/commit-latency.md)
- [What belongs inside the consensus core](decisions/quorum/consensus-core-boundary.md)
- [Failover without new messages](decisions/quorum/fast-failover.md)
- [Recovery of a voter with an old or empty disk](decisions/quorum/lost-disk-recovery.md)
- [Preallocating the metadata log](decisions/quorum/metadata-log-preallocation.md)
- [A quorum leader confirms that it leads](decisions/quorum/quorum-leader-confirmation.md)
- [Metadata that is older than the brokers' logs](decisions/quorum/restored-metadata.md)
- [Handing over from a slow quorum leader](decisions/quorum/slow-quorum-leader.md)
- [Recovery as states, without clocks, and an exhaustive search](decisions/quorum/voter-recovery-states.md)
- [Where the witness lives](decisions/quorum/witness-location.md)
- [When a voter syncs its witness](decisions/quorum/witness-sync.md)

### Metadata delivery

- [The cost of a burst with TLS or many observers](decisions/delivery/burst-fan-out-cost.md)
- [Keeping the leader's link busy](decisions/delivery/busy-link.md)
- [The fan-out takes its threads and its log as arguments](decisions/delivery/fan-out-source.md)
- [The last of 300 brokers](decisions/delivery/last-broker.md)
- [A burst on a 1 Gbit/s link](decisions/delivery/limited-link.md)
- [Compressing the metadata log](decisions/delivery/metadata-compression.md)
- [Sending the log to 300 observers](decisions/delivery/observer-fan-out.md)
- [Partitions are packed, and a broker indexes only its own](decisions/delivery/packed-image.md)
- [The path of a rebalance's request and of a move](decisions/delivery/rebalance-path.md)
- [Towline brokers fetch the metadata log through a tree](decisions/delivery/relay-tree.md)
- [Serving a snapshot to every broker at once](decisions/delivery/snapshot-serving.md)
- [Bursts and a returning zone without compression](decisions/delivery/uncompressed-bursts.md)
- [The relay tree when the leader is unreachable or overloaded](decisions/delivery/tree-under-overload.md)
- [Heartbeats and ISR changes through relays](decisions/delivery/upstream-relays.md)

### Controller

- [The metadata path through real brokers](decisions/controller/admin-through-brokers.md)
- [The balancer](decisions/controller/balancer.md)
- [The balancer and a broker's volumes](decisions/controller/balancer-volumes.md)
- [Config rules of three stock releases](decisions/controller/config-comparison.md)
- [One admission rule](decisions/controller/controller-admission.md)
- [Which brokers pace bulk writes](decisions/controller/slow-broker-pacing.md)
- [Small changes while a burst saturates the controller thread](decisions/controller/saturated-controller-thread.md)
- [Bounding the backlog of small changes](decisions/controller/controller-backlog-limit.md)
- [Pacing bulk writes, and the controller thread](decisions/controller/controller-bulk-pacing.md)
- [Whom the controller may elect](decisions/controller/controller-elections.md)
- [The order of abandoned changes](decisions/controller/abandoned-changes.md)
- [The order of a stock broker's Envelopes](decisions/controller/envelope-order.md)
- [A forwarded change takes effect at most once](decisions/controller/forwarding-at-most-once.md)
- [One rule for replacing a live leader](decisions/controller/leader-handover.md)
- [A bound on each step of the controller thread](decisions/controller/bounded-steps.md)
- [How long a partition waits for its `acks=1` backlog](decisions/controller/backlog-wait.md)
- [Comparing logs instead of trusting a disk](decisions/controller/log-comparison.md)
- [Each replica syncs the epoch in which its log matched](decisions/controller/matched-epoch.md)
- [The metadata image](decisions/controller/metadata-image.md)
- [A barrier before a topic's name is reused](decisions/controller/name-reuse-barrier.md)
- [What proves that a process has stopped, or that metadata is current](decisions/controller/proofs-and-hints.md)
- [Telling overload from a faulty machine](decisions/controller/overload-and-suspicion.md)
- [Values that a stock release lacks](decisions/controller/values-that-stock-lacks.md)
- [A registered peer version](decisions/controller/peer-version.md)
- [Elections as a pure function](decisions/controller/pure-elections.md)
- [Ordering a broker's registrations](decisions/controller/registration-order.md)
- [Adding replicas without replacing a reassignment](decisions/controller/replica-expansion.md)
- [The reply waits for its own change only](decisions/controller/reply-after-own-change.md)
- [Silent and slow brokers](decisions/controller/silent-and-slow-brokers.md)
- [The minimum ISR of topics with two replicas](decisions/controller/two-replica-topics.md)
- [A zone's loss and return at 1,008 brokers](decisions/controller/zone-return.md)
- [The order and pace of a zone's records](decisions/controller/zone-failure-order.md)
- [A zone's failure as one event](decisions/controller/zone-failures.md)

### Replication

- [A broker's or a rack's return](decisions/replication/broker-return.md)
- [Catch-up beside in-sync replication](decisions/replication/catch-up.md)
- [What compaction must keep for replication](decisions/replication/compaction-and-replication.md)
- [From an election to the first acknowledgement](decisions/replication/data-plane-failover.md)
- [Threads, locks and wake-ups in the data plane](decisions/replication/data-plane-threading.md)
- [Starting to follow a partition](decisions/replication/follower-poll-interrupt.md)
- [Reads from followers](decisions/replication/follower-reads.md)
- [Idle traffic between brokers](decisions/replication/idle-traffic.md)
- [A replica without the producer state of removed batches](decisions/replication/incomplete-producer-state.md)
- [Confirming a partition's leadership](decisions/replication/leadership-confirmation.md)
- [A read lease for deposed leaders](decisions/replication/read-lease.md)
- [Memory for large batches](decisions/replication/large-batches.md)
- [Replicas that miss a tombstone](decisions/replication/missed-tombstones.md)
- [Transaction state in a partition](decisions/replication/partition-transactions.md)
- [Producers that a partition does not know](decisions/replication/producer-state.md)
- [Racks and distance in the exclusion of slow followers](decisions/replication/racks-and-distance.md)
- [Telling a retry from other records](decisions/replication/retry-classification.md)
- [Keeping stock brokers safe](decisions/replication/stock-broker-safety.md)

### Storage

- [Swapping brokers in place](decisions/storage/broker-swap.md)
- [Dynamic configs at a rollback](decisions/storage/rollback-dynamic-configs.md)
- [What the batch cache holds](decisions/storage/cache-ownership.md)
- [One sync for many logs](decisions/storage/checkpoint-syncs.md)
- [The keys of a compaction pass](decisions/storage/compaction-keys.md)
- [Gaps in a converted log](decisions/storage/conversion-gaps.md)
- [Direct I/O, the bypass size and the commit interval](decisions/storage/direct-writes.md)
- [A reserve of free space](decisions/storage/free-space.md)
- [A write without space fails, and the ballast is for the start](decisions/storage/full-volumes.md)
- [Checksums for base offsets that follow a gap](decisions/storage/gap-checksums.md)
- [Index entries stay in their files](decisions/storage/index-memory.md)
- [A log with a lost segment leads only by an unclean election](decisions/storage/lost-segment-election.md)
- [Reads from segments](decisions/storage/reads-from-segments.md)
- [A second clock from another host](decisions/storage/second-clock.md)
- [Repairing a damaged segment without a restart](decisions/storage/segment-repair.md)
- [Writing 16 KB batches once](decisions/storage/shared-flushes.md)
- [Tiered storage](decisions/storage/tiered-storage.md)
- [Data that recovery cannot place](decisions/storage/unknown-data.md)
- [A write-ahead log, or direct segment writes](decisions/storage/write-ahead-log.md)

### Groups and transactions

- [Requests that arrive after their own retry](decisions/coordinators/delayed-requests.md)
- [Keeping coordinator state consistent with its log](decisions/coordinators/group-coordinator.md)
- [A listing never omits an entry](decisions/coordinators/listing-overlap.md)
- [A returned coordinator delegates its listing](decisions/coordinators/listing-delegation.md)
- [Who lists the partitions of a returned broker](decisions/coordinators/listing-claims.md)
- [Listings of a client whose broker list lacks a coordinator](decisions/coordinators/listing-forwarding.md)
- [Pairing the requests of a listing](decisions/coordinators/listing-pairs.md)
- [Transactions of a member that has regained a partition](decisions/coordinators/regained-partitions.md)
- [Isolating the last attempts of share records](decisions/coordinators/isolated-share-deliveries.md)
- [Share groups](decisions/coordinators/share-groups.md)
- [The order of a share group's state](decisions/coordinators/share-state-order.md)
- [Coordinator state that one broker inherits](decisions/coordinators/inherited-state.md)
- [Idle transactional ids](decisions/coordinators/idle-transactional-ids.md)
- [Identifying the log of a share group's position](decisions/coordinators/share-log-epochs.md)
- [The read-ahead of share partitions](decisions/coordinators/share-read-ahead.md)
- [Features that only stock brokers serve](decisions/coordinators/stock-broker-features.md)
- [Streams groups](decisions/coordinators/streams-groups.md)
- [The transaction coordinator](decisions/coordinators/transaction-coordinator.md)

### Platform

- [The balancer's commands](decisions/platform/balance-commands.md)
- [One assembly of the broker](decisions/platform/broker-assembly.md)
- [Broker metrics](decisions/platform/broker-metrics.md)
- [The build id](decisions/platform/build-id.md)
- [The clean-up before 0.4.0](decisions/platform/code-structure.md)
- [Command start-up](decisions/platform/command-start-up.md)
- [The first rebalance on 18 brokers](decisions/platform/first-rebalance.md)
- [Codecs generated from annotated records](decisions/platform/generated-codecs.md)
- [Detecting half-open connections](decisions/platform/half-open-connections.md)
- [A producer's latency beside heavy clients](decisions/platform/heavy-clients.md)
- [JVM options: footprint, restart and pauses](decisions/platform/jvm-options.md)
- [Showing the load without cluster-sized periodic work](decisions/platform/load-visibility.md)
- [One accounting of memory, and traffic classes](decisions/platform/memory-accounting.md)
- [Module boundaries](decisions/platform/module-boundaries.md)
- [Monitoring without a leader](decisions/platform/monitoring-without-a-leader.md)
- [Plug-ins, OAUTHBEARER and GSSAPI](decisions/platform/plug-ins.md)
- [One serial executor instead of three inline paths](decisions/platform/serial-executor.md)
- [The ports of `train` and `demo`](decisions/platform/temporary-ports.md)
- [TLS handshakes have their own event loops](decisions/platform/tls-handshake-loops.md)

### Testing

- [The benchmark runs production's broker code on shaped links](decisions/testing/benchmark-brokers.md)
- [The benchmark's log check raced with its own probes](decisions/testing/benchmark-log-check.md)
- [Simulating the whole cluster](decisions/testing/cluster-simulation.md)
- [A failing test for each defect of release 0.1.0](decisions/testing/defect-tests.md)
- [Fault harness](decisions/testing/fault-harness.md)
- [Simulated stock brokers take time to receive and to apply](decisions/testing/stock-apply-model.md)

## Measurements

- [What the fixes of losses and wrong answers cost](measurements/cost-of-loss-fixes.md)
- [1,020 real brokers](measurements/1000-brokers.md)
- [The baseline, and how it was measured](measurements/baseline.md)
- [Measurements up to 51e5617](measurements/earlier-measurements.md)
- [The speed gaps of early builds](measurements/early-speed-gaps.md)
- [The runs on many machines](measurements/many-machines.md)
- [Rooflines of the metadata path](measurements/metadata-path-rooflines.md)
- [The cost of a small request in the network layer](measurements/network-cost-per-request.md)
- [Floors and remaining gaps on real brokers](measurements/real-broker-rooflines.md)
- [Relays on 300 real brokers](measurements/relays-at-300-brokers.md)
- [Towline 0.3.0 (3a880973) beside stock 4.4.0](measurements/release-0.3.0-at-scale.md)
- [Release 0.4.0 on separate machines](measurements/release-0.4.0-at-scale.md)
- [Figures up to release 0.3.0](measurements/figures-up-to-0.3.0.md)
- [Release 0.4.0 on one machine](measurements/release-0.4.0-one-machine.md)
- [The three scale failures with and without relays](measurements/scale-failures-with-relays.md)
- [Metadata delivery on shaped links, before relays](measurements/shaped-link-baseline.md)
- [A rebalance on 306 brokers, beside 0.4.0 and stock](measurements/rebalance-at-306-brokers.md)
- [A zone's loss and return at 1,008 brokers](measurements/zone-loss-at-1008-brokers.md)
- [A zone's partition, restart and power loss at 1,008 brokers, with transactions](measurements/zone-partition-at-1008-brokers.md)
- [A rack's restart and a zone's power loss at 1,008 brokers](measurements/rack-restart-at-1008-brokers.md)
- [Release 0.5.0 beside earlier releases](measurements/release-0.5.0.md)
- [Where a rebalance's time goes](measurements/where-time-goes.md)

## Checks and reviews

- [Adapted reproductions](checks/adapted-reproductions.md)
- [Independent check of the balancer](checks/balancer-0.4.0.md)
- [Independent test of the controller's bounded steps](checks/bounded-steps.md)
- [Tests that can fail by chance](checks/chance-failures.md)
- [Tests that changed since 0.2.0](checks/changed-tests.md)
- [Contradictions between the documents of 0.2.0](checks/contradictions.md)
- [Independent test of compaction, cold reads, full directories and the balancer's handover](checks/data-0.4.0.md)
- [Independent test of listings, regained partitions and stock-only features](checks/groups-0.4.0.md)
- [Independent test of handovers, backlog marks, leases and exit proofs](checks/handovers-and-proofs.md)
- [Independent test of handovers under the tree, and of catch-up](checks/handovers-and-catch-up.md)
- [Independent test of slow links, delegated listings and share positions](checks/slow-links-and-listings.md)
- [Independent test of the data path's fixes](checks/data-path-fixes.md)
- [Known failures and their tests](checks/known-failures.md)
- [Independent test of the last fixes and changed tests of 0.4.0](checks/last-fixes-0.4.0.md)
- [Leads about producers, limits and security](checks/leads-clients.md)
- [Leads about groups and transactions](checks/leads-coordinators.md)
- [Leads about replication and elections](checks/leads-elections.md)
- [Leads about the minimum ISR](checks/leads-minimum-isr.md)
- [Leads about operations](checks/leads-operations.md)
- [Leads about the quorum](checks/leads-quorum.md)
- [Leads about storage](checks/leads-storage.md)
- [Independent test of name reuse, clocks and forwarded changes](checks/metadata-0.4.0.md)
- [Independent test of the packed image, deferred work, listing claims and a zone's failure](checks/packed-image-and-listings-0.4.0.md)
- [Independent test of plug-ins, OAUTHBEARER and GSSAPI](checks/plug-ins-0.4.0.md)
- [Independent test: producer state, retries, lost segments and racks](checks/producers-and-elections-0.4.0.md)
- [Promise check of release 0.4.0](checks/promise-check-0.4.0.md)
- [Promise check](checks/promise-check.md)
- [Independent tests of release 0.4.0: limits, core, tools and clients](checks/release-0.4.0-retest.md)
- [Independent test of the relay tree, idle polls and zone failures](checks/relays-0.4.0.md)
- [Stored formats and input checks of release 0.4.0](checks/release-0.4.0.md)
- [Stored formats of release 0.5.0](checks/release-0.5.0.md)
- [Independent test of share groups and streams groups](checks/share-and-streams-0.4.0.md)
- [Independent test of the fixes of groups, listings and access control](checks/share-isolation-and-access-fixes.md)
- [Independent test of the fixes of memory and of share groups' state](checks/share-state-and-memory-fixes.md)
- [Independent test of the eviction of aborts and the fixes of groups](checks/streams-share-and-eviction-fixes.md)
- [Independent test of the compaction of evicted aborts, and of two memory fixes](checks/compaction-and-memory-retest.md)
- [Independent test of the fixes of request order and rollbacks](checks/order-and-rollback-fixes.md)
- [Independent test of the rollback check of dynamic configs and directories](checks/rollback-check-fixes.md)
- [Independent test of listing delegation, share log epochs and abandoned changes](checks/listing-delegation-and-share-epochs.md)
- [Independent test of the corrections to the first fixes](checks/second-fixes.md)
- [Independent test of the fixes of repairs, deletions and start-up](checks/repair-and-deletion-fixes.md)
- [Independent test of the limits, and a soak of one hour](checks/limits-and-soak.md)
- [Independent test of the limits before release 0.5.0](checks/limits-0.5.0.md)
- [Independent test of the speed changes under faults](checks/speed-changes.md)
- [Promise check after the scale changes](checks/promise-check-after-scale-changes.md)
- [Promise check of release 0.5.0](checks/promise-check-0.5.0.md)
- [Independent test of operations, older clients and connectors](checks/operations-and-connectors.md)
- [Independent test of the balancer, snapshot and status page fixes](checks/balancer-and-status-page-fixes.md)
- [Independent test of the large-batch and deadline fixes](checks/large-batch-and-deadline-fixes.md)
- [Independent test of the fixes for providers, files, certificates and quotas](checks/provider-and-file-fixes.md)
- [Independent test of the fixes of reused group ids, DeleteRecords and keep-alive](checks/keep-alive-and-group-id-fixes.md)
- [Independent test of the data path](checks/storage-0.4.0.md)
- [Independent test of the fixes of full volumes and checksums](checks/full-volume-and-checksum-fixes.md)
- [Independent test of five remaining fixes, changed tests and the known issues](checks/remaining-fixes-and-removed-tests.md)
- [Independent test of the refused-retry check and four fixes](checks/refused-retry-check-review.md)
- [Independent test of the redirect of producers, full volumes and three smaller fixes](checks/redirect-and-full-volume-retest.md)
- [Independent test of the last fixes of regressions](checks/last-fixes-of-regressions.md)
- [Independent test of the order of repairs, and of failures during the registration](checks/repair-order-and-registration-fixes.md)
- [Independent test of the repair of several damaged segments](checks/multi-segment-repair-fix.md)
- [Independent test of the bound on TLS handshakes and of the shared transfer buffers](checks/handshake-and-buffer-fixes.md)
- [Independent test of clients and connectors before 0.5.0](checks/clients-0.5.0.md)
- [Independent test of idle transactional ids and two repairs of groups](checks/idle-id-and-group-repair-fixes.md)
- [Independent test of the retention check, the offset rewrite and the handshake pause](checks/retention-check-and-offset-rewrite-fixes.md)
- [Independent test of the eviction order, the compaction permits and the catch-up pool](checks/eviction-and-compaction-permit-fixes.md)
- [Independent test of swaps and rollbacks](checks/swap-0.4.0.md)
- [Independent test of upgrades, rollbacks and recovery](checks/operations-0.5.0.md)
- [Independent test of appends without a lease, the response limit and a quota's queue](checks/unleased-append-and-response-limit-fixes.md)
- [Independent check of tiered storage](checks/tiered-0.4.0.md)
- [Independent test of the last fixes of 0.5.0](checks/last-fixes-0.5.0.md)

## Bugs

Each bug has one file, whose name starts with its id. [docs/known-issues.md](../docs/known-issues.md) lists the open ones.

| Ids | Directory |
|---|---|
| Q | [quorum](bugs/quorum) |
| R | [replication](bugs/replication) |
| D | [storage](bugs/storage) |
| T | [transactions](bugs/transactions) |
| M | [migration](bugs/migration) |
| N | [network](bugs/network) |
| C | [testing](bugs/testing) |
| U | [other](bugs/other) |
