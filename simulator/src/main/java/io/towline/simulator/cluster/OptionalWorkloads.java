package io.towline.simulator.cluster;

import static io.towline.simulator.cluster.ClusterProgress.MIN_RECOVERY_RECORD_COUNT;
import static io.towline.simulator.cluster.ClusterProgress.waitUntil;
import static java.util.Objects.requireNonNull;

import io.towline.metadata.TopicNames;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import java.util.List;
import java.util.stream.Stream;

/** Starts and checks the workloads that only some variants of {@link ClusterScenario} have. */
final class OptionalWorkloads {
  /** Outlasts the other faults, so that requests are also delayed in a healthy cluster. */
  private static final int DELAY_PERIOD_MS = 15_000;

  private OptionalWorkloads() {}

  static TieredWorkload startTiered(SimulatedCluster cluster) {
    var tiered = new TieredWorkload(cluster);
    tiered.createTopic(TieredWorkload.TOPIC_NAME);
    waitUntil(
        cluster,
        "the tiered topics exist",
        () ->
            Stream.of(TieredWorkload.TOPIC_NAME, TopicNames.REMOTE_LOG_METADATA)
                .allMatch(name -> cluster.getHistory().getLatestImage().getTopic(name) != null));
    tiered.start();
    return tiered;
  }

  static void createShareTopics(SimulatedCluster cluster) {
    cluster.sendRequest(
        requireNonNull(cluster.getQuorum().findLeader()),
        new CreateTopicsRequest(ShareClients.listTopics(), 0, false),
        _ -> {});
    waitUntil(
        cluster,
        "the coordinators' topics exist",
        () ->
            ShareClients.listTopics().stream()
                .allMatch(
                    topic -> cluster.getHistory().getLatestImage().getTopic(topic.name()) != null));
  }

  static ShareClients startShareGroup(SimulatedCluster cluster) {
    createShareTopics(cluster);
    var shares = new ShareClients(cluster);
    shares.start();
    return shares;
  }

  static CompactedTable startTable(SimulatedCluster cluster) {
    cluster.sendRequest(
        requireNonNull(cluster.getQuorum().findLeader()),
        new CreateTopicsRequest(List.of(CompactedTable.createTopic()), 0, false),
        _ -> {});
    waitUntil(
        cluster,
        "the compacted topic exists",
        () -> cluster.getHistory().getLatestImage().getTopic(CompactedTable.TOPIC_NAME) != null);
    var table = new CompactedTable(cluster);
    table.start();
    return table;
  }

  static void checkTable(SimulatedCluster cluster, CompactedTable table) {
    int recordCount = table.getRecordCount();
    waitUntil(
        cluster,
        "the compacted topic takes new records",
        () -> table.getRecordCount() > recordCount + MIN_RECOVERY_RECORD_COUNT);
    table.stop();
    waitUntil(cluster, "every compacted replica is in sync", table::isReplicated);
  }

  static TransactionClients startTransactions(
      SimulatedCluster cluster, boolean isTiered, boolean sharesEpochs) {
    List<CreateTopicsRequest.Topic> topics =
        TransactionClients.TOPIC_NAMES.stream()
            .map(name ->
                new CreateTopicsRequest.Topic(
                    name,
                    TransactionClients.PARTITION_COUNT,
                    (short) 3,
                    List.of(),
                    isTiered && name.equals(TransactionClients.TOPIC_NAME)
                        ? TieredWorkload.drawTopicConfigs(cluster.getScheduler())
                        : List.of()))
            .toList();
    cluster.sendRequest(
        requireNonNull(cluster.getQuorum().findLeader()),
        new CreateTopicsRequest(topics, 0, false),
        _ -> {});
    waitUntil(
        cluster,
        "the topics of transactions exist",
        () ->
            cluster.getHistory().getLatestImage().getTopic(TransactionClients.TOPIC_NAME) != null);
    var transactions = new TransactionClients(cluster, sharesEpochs);
    transactions.start();
    if (sharesEpochs) {
      TransactionDelays.start(cluster, cluster.getScheduler().getNowMs() + DELAY_PERIOD_MS);
    }
    return transactions;
  }

  static void checkTransactions(SimulatedCluster cluster, TransactionClients transactions) {
    long commitCount = transactions.getHistory().countCommits();
    waitUntil(
        cluster,
        "transactions commit",
        () -> transactions.getHistory().countCommits() > commitCount + MIN_RECOVERY_RECORD_COUNT);
    transactions.stop();
    waitUntil(cluster, "no transaction hangs", transactions::isDrained);
    transactions.checkAtomicity();
  }
}
