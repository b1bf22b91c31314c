package io.towline.systemtests.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataChanges;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.RecordFraming;
import io.towline.protocol.Response;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After each random request, both controllers have given the same response and hold the same
 * metadata, except for the intended differences, which are asserted. Stock then replays Towline's
 * files to the same state. {@code -Ddifferential.seed} and {@code -Ddifferential.steps} select
 * other and longer runs.
 */
class ControllerDifferentialTest {
  private static final long SEED = Long.getLong("differential.seed", 1);
  private static final int STEP_COUNT = Integer.getInteger("differential.steps", 1_000);
  private static final String TOMBSTONE_KEY = "name=towline.deleted.";
  private static final String EXIT_KEY = "name=towline.exited.";
  private static final List<String> BALANCER_KEYS =
      List.of("name=towline.balance.", "name=towline.manual.");
  private static final int STEPS_BETWEEN_FAILOVERS = 400;
  private static final List<Function<RequestChoices, Call>> GENERATORS = new ArrayList<>();

  static {
    addGenerator(8, BrokerRequests::register);
    addGenerator(22, BrokerRequests::sendHeartbeat);
    addGenerator(14, BrokerRequests::alterPartition);
    addGenerator(3, BrokerRequests::assignDirectories);
    addGenerator(1, BrokerRequests::allocateProducerIds);
    addGenerator(2, BrokerRequests::changeMembership);
    addGenerator(8, TopicRequests::createTopics);
    addGenerator(1, TopicRequests::deleteTopics);
    addGenerator(2, TopicRequests::createPartitions);
    addGenerator(7, TopicRequests::reassign);
    addGenerator(1, TopicRequests::listReassignments);
    addGenerator(3, TopicRequests::electLeaders);
    addGenerator(7, ConfigRequests::alterIncrementally);
    addGenerator(2, ConfigRequests::replace);
    addGenerator(2, ConfigRequests::validateManyValues);
    addGenerator(1, ConfigRequests::describe);
    addGenerator(3, AdminRequests::createAcls);
    addGenerator(1, AdminRequests::deleteAcls);
    addGenerator(1, AdminRequests::describeAcls);
    addGenerator(2, AdminRequests::alterQuotas);
    addGenerator(2, AdminRequests::alterScram);
    addGenerator(3, AdminRequests::changeTokens);
    addGenerator(1, AdminRequests::updateFeatures);
  }

  private final List<String> responseDifferences = new ArrayList<>();
  private final AppliedMinIsrs appliedMinIsrs = new AppliedMinIsrs();
  private final ProposalDifferences proposalDifferences = new ProposalDifferences(appliedMinIsrs);
  private final MinIsrDifferences minIsrDifferences = new MinIsrDifferences(appliedMinIsrs);

  @ParameterizedTest
  @ValueSource(ints = {7, 14, 21, 33})
  void answersAndStoresWhatStockDoes(
      int level, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    MetadataVersion version = MetadataVersion.fromLevel(level);
    try (var stock =
            new ControllerUnderTest(directory.resolve("stock"), Distribution.STOCK_4_4, version);
        var towline =
            new ControllerUnderTest(directory.resolve("towline"), Distribution.TOWLINE, version)) {
      var random = new Random(SEED * 100 + level);
      for (int step = 1; step <= STEP_COUNT; step++) {
        Function<RequestChoices, Call> generator =
            GENERATORS.get(random.nextInt(GENERATORS.size()));
        MetadataImage before = stock.getImage();
        compareStep(step, generator, random.nextLong(), stock, towline);
        retryElections(step, before, stock, towline);
        if (step % STEPS_BETWEEN_FAILOVERS == 0) {
          failOver(step, random, stock, towline);
        }
      }
      assertThat(responseDifferences).isEmpty();
      assertThat(stock.getNode().findStockFaults()).isEmpty();
      checkFilesWithStockClasses(towline.getNode());
      checkLogWithStockProcess(towline);
    }
  }

  private void compareStep(
      int step,
      Function<RequestChoices, Call> generator,
      long seed,
      ControllerUnderTest stock,
      ControllerUnderTest towline)
      throws IOException {
    Call call = generator.apply(new RequestChoices(seed, stock));
    MetadataImage before = stock.getImage();
    if (call.request() instanceof DescribeConfigsRequest) {
      stock.waitUntilPublished();
      towline.waitUntilPublished();
    }
    String description =
        "step %d, version %d, user %s: %s"
            .formatted(step, call.version(), call.user(), stock.formatValue(call.request()));
    if (call.request() instanceof AlterPartitionRequest) {
      // The registered controllers decide whether a refusal raises the partition epoch.
      towline.waitUntilRegistered();
    }
    Response stockResponse = stock.execute(call);
    String actual =
        towline.formatValue(towline.execute(generator.apply(new RequestChoices(seed, towline))));
    if (!before.configs().equals(stock.getImage().configs())
        && before.countPartitions(PartitionCondition.LEADERLESS) > 0) {
      // Towline restores the ELRs of leaderless partitions after its response.
      stock.waitUntilPublished();
      towline.waitUntilPublished();
    }
    var compared =
        new ComparedStep(call, before, stock.getImage(), towline.getImage(), stockResponse);
    appliedMinIsrs.recordStep(compared);
    PlacementDifferences.checkStep(compared);
    proposalDifferences.checkStep(compared);
    minIsrDifferences.checkStep(compared);
    String expected = stock.formatValue(compared.expectedResponse);
    if (!actual.equals(expected)) {
      responseDifferences.add(
          "%n%s%n  expected: %s%n  Towline:  %s".formatted(description, expected, actual));
    }
    List<String> stockState = stock.printState(compared::hasDifference);
    List<String> towlineState =
        towline.printState(compared::hasDifference).stream()
            .filter(line -> !line.contains(TOMBSTONE_KEY) && !line.contains(EXIT_KEY))
            .filter(line -> BALANCER_KEYS.stream().noneMatch(line::contains))
            .toList();
    assertThat(towlineState)
        .withFailMessage(() ->
            "%s%nafter %s%nwith %s"
                .formatted(
                    describeDifference(stockState, towlineState), description, responseDifferences))
        .isEqualTo(stockState);
    if (!compared.listDifferingTopics().isEmpty()) {
      // No request aligns the partition epochs again.
      compareStep(step, _ -> createDeletion(compared.listDifferingTopics()), 0, stock, towline);
    }
    // Stock forgets a broker's reported offset at every record about it, which delays shutdowns.
    for (int brokerId : new MetadataChanges(before, stock.getImage()).getChangedBrokerIds()) {
      Broker broker = stock.getImage().getBroker(brokerId);
      if (broker != null && broker.isActive()) {
        compareStep(
            step,
            choices -> BrokerRequests.reportProgress(choices, brokerId),
            seed,
            stock,
            towline);
      }
    }
    if (call.request() instanceof DeleteTopicsRequest
        && StreamSupport.stream(before.getTopics().spliterator(), false)
            .anyMatch(topic -> stock.getImage().getTopic(topic.name()) == null)) {
      waitUntilNamesAreReusable(step, stock, towline);
    }
    if (!before.acls().equals(stock.getImage().acls())
        || !before.credentials().equals(stock.getImage().credentials())) {
      stock.waitUntilPublished();
      towline.waitUntilPublished();
    }
  }

  /**
   * Reports every broker's progress until Towline has removed its tombstones, which stock lacks.
   */
  private void waitUntilNamesAreReusable(
      int step, ControllerUnderTest stock, ControllerUnderTest towline) throws IOException {
    for (int round = 0;
        round < 3
            || towline.printState((_, _) -> false).stream()
                .anyMatch(line -> line.contains(TOMBSTONE_KEY));
        round++) {
      assertThat(round).as("heartbeat rounds with a tombstone").isLessThan(600);
      for (Broker broker : stock.getImage().getBrokers()) {
        compareStep(
            step,
            choices -> BrokerRequests.reportProgress(choices, broker.id()),
            0,
            stock,
            towline);
      }
      Waits.sleep(Duration.ofMillis(50));
    }
  }

  private static Call createDeletion(List<String> topicNames) {
    return new Call(new DeleteTopicsRequest(List.of(), topicNames, 60_000), 5, null);
  }

  /**
   * Runs the elections that the last step has made possible. Otherwise stock would run them at the
   * next unfencing of any broker, and Towline at the next failover or periodic check.
   */
  private void retryElections(
      int step, MetadataImage before, ControllerUnderTest stock, ControllerUnderTest towline)
      throws IOException {
    for (Topic topic : stock.getImage().getTopics()) {
      if (topic
          .partitions()
          .streamValues()
          .anyMatch(ControllerDifferentialTest::leadsToDocumentedDifference)) {
        compareStep(step, _ -> createDeletion(List.of(topic.name())), 0, stock, towline);
      }
    }
    var changes = new MetadataChanges(before, stock.getImage());
    if (!changes.getChangedTopics().isEmpty()
        || !changes.getChangedConfigResources().isEmpty()
        || !before.features().equals(stock.getImage().features())) {
      for (PartitionEntry entry : stock.getImage().getPartitions(PartitionCondition.LEADERLESS)) {
        compareStep(
            step, choices -> TopicRequests.retryElection(choices, entry), 0, stock, towline);
      }
    }
  }

  /** Only stock would complete this reassignment, or has a former replica in the ELR. */
  private static boolean leadsToDocumentedDifference(Partition partition) {
    int[] adding = partition.addingReplicas();
    return (adding.length > 0 && BrokerIds.containsAll(partition.isr(), adding))
        || !BrokerIds.containsAll(partition.replicas(), partition.elr());
  }

  /** Restarts both controllers, which lets fenced brokers register as new processes. */
  private void failOver(
      int step, Random random, ControllerUnderTest stock, ControllerUnderTest towline)
      throws IOException {
    // A shutdown that spans a failover is a documented difference, so all of them finish first.
    while (stock.getImage().getBrokers().stream()
        .anyMatch(broker -> broker.isInControlledShutdown() && !broker.isFenced())) {
      for (Broker broker : stock.getImage().getBrokers()) {
        compareStep(
            step,
            choices -> BrokerRequests.reportProgress(choices, broker.id()),
            random.nextLong(),
            stock,
            towline);
      }
    }
    stock.restart(Distribution.STOCK_4_4);
    towline.restart(Distribution.TOWLINE);
    appliedMinIsrs.recordFailover(stock.getImage());
    proposalDifferences.recordFailover(stock.getImage());
    for (int count = 0; count < 2 * RequestChoices.BROKER_COUNT; count++) {
      compareStep(step, BrokerRequests::register, random.nextLong(), stock, towline);
    }
  }

  /** Checks that stock's replay of the log, and of each snapshot, gives Towline's records. */
  private static void checkFilesWithStockClasses(Node node) throws IOException {
    node.kill();
    Map<Long, Path> snapshots =
        node.listMetadataFiles(".checkpoint").stream()
            .filter(file -> Node.parseOffset(file) > 0)
            .collect(Collectors.toMap(Node::parseOffset, file -> file));
    assertThat(snapshots).isNotEmpty();
    CanonicalText text = CanonicalText.createExact();
    var logReplay = new StockReplay();
    for (RecordBatch batch : MetadataFiles.readLog(node)) {
      logReplay.replay(List.of(batch));
      Path snapshot = snapshots.remove(batch.endOffset());
      if (snapshot != null) {
        var snapshotReplay = new StockReplay();
        snapshotReplay.replay(MetadataFiles.readBatches(snapshot));
        List<String> written =
            text.printEach(
                RecordFraming.readBatches(ByteBuffer.wrap(Files.readAllBytes(snapshot))));
        assertThat(written)
            .as("%s against the log", snapshot)
            .isEqualTo(text.printEach(logReplay.listRecords()));
        assertThat(written)
            .as("%s as stock loads it", snapshot)
            .isEqualTo(text.printEach(snapshotReplay.listRecords()));
      }
    }
    assertThat(snapshots).as("snapshots that end inside a batch").isEmpty();
  }

  /** Runs stock's stricter controller replay on the latest snapshot, and then on the whole log. */
  private static void checkLogWithStockProcess(ControllerUnderTest towline) throws IOException {
    Node node = towline.getNode();
    towline.restart(Distribution.STOCK_4_4);
    towline.waitUntilPublished();
    node.kill();
    for (Path snapshot : node.listMetadataFiles(".checkpoint")) {
      Files.delete(snapshot);
    }
    towline.restart(Distribution.STOCK_4_4);
    towline.waitUntilPublished();
    assertThat(node.findStockFaults()).isEmpty();
  }

  private static String describeDifference(List<String> expected, List<String> actual) {
    return "Only stock has %s%nOnly Towline has %s"
        .formatted(
            expected.stream().filter(line -> !actual.contains(line)).toList(),
            actual.stream().filter(line -> !expected.contains(line)).toList());
  }

  private static void addGenerator(int weight, Function<RequestChoices, Call> generator) {
    GENERATORS.addAll(Collections.nCopies(weight, generator));
  }
}
