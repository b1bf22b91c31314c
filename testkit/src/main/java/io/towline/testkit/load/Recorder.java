package io.towline.testkit.load;

import io.towline.testkit.Waits;
import io.towline.testkit.history.DataTopic;
import io.towline.testkit.history.Event.Completion;
import io.towline.testkit.history.Event.Consumed;
import io.towline.testkit.history.Event.Setup;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.common.TopicPartition;

/** Runs every kind of client against a new cluster, and then reads the cluster's final state. */
public final class Recorder implements AutoCloseable {
  static final String OFFSETS_TOPIC = "__consumer_offsets";

  /** The last is the client's default, so that producer gets the answer of a paused leader. */
  private static final List<Duration> PRODUCER_TIMEOUTS =
      List.of(
          Target.REQUEST_TIMEOUT,
          Target.REQUEST_TIMEOUT,
          Target.REQUEST_TIMEOUT,
          Duration.ofSeconds(30));

  private static final List<String> GROUP_PROTOCOLS = List.of("classic", "consumer");
  private static final int MEMBERS_PER_GROUP = 2;

  private final Target target;
  private final HistoryWriter history;
  private final SequenceWriter sequenceWriter;
  private final Reassigner reassigner;
  private final RecordReader tailReader;
  private final LogStartReader logStartReader;
  private final Optional<QuorumChanger> quorumChanger;
  private final Optional<TransactionLoad> transactionLoad;
  private final List<GroupProgress> groups =
      GROUP_PROTOCOLS.stream().map(GroupProgress::new).toList();
  private final List<String> groupIds = new ArrayList<>();
  private final List<SequenceReader> sequenceReaders = new ArrayList<>();
  private final List<OffsetReader> offsetReaders = new ArrayList<>();

  /** The clients that also take part in the final reads. The others close when they stop. */
  private final List<Client> finalClients = new ArrayList<>();

  private final ClientThreads loadThreads;

  /** The group members run on after the load, so that a group that is stuck is detected. */
  private final ClientThreads memberThreads;

  private boolean hasShareGroup;

  /**
   * Creates the data topics and starts the load.
   *
   * @param changesQuorum whether the load includes leadership transfers and voter changes
   */
  public Recorder(
      Target target, boolean changesQuorum, boolean usesTransactions, HistoryWriter history)
      throws ExecutionException, InterruptedException {
    this.target = target;
    this.history = history;
    history.append(
        new Setup(target.stockControllerIds(), target.brokers().keySet(), target.stockBrokerIds()));
    try (Admin admin =
        Admin.create(target.buildClientProperties(Map.of("request.timeout.ms", "30000")))) {
      DataTopics.createTopics(admin);
      TransactionLoad.createTopics(admin);
    }
    sequenceWriter = new SequenceWriter(target, history);
    reassigner = new Reassigner(target, history);
    tailReader = new RecordReader("tail", target, history);
    logStartReader = new LogStartReader(target, history);
    quorumChanger =
        changesQuorum ? Optional.of(new QuorumChanger(target, history)) : Optional.empty();

    groups.forEach(group -> groupIds.add(group.getGroupId()));
    if (usesTransactions) {
      groupIds.addAll(TransactionLoad.TRANSACTIONAL_IDS);
    }
    for (int id : target.brokers().keySet()) {
      sequenceReaders.add(new SequenceReader(id, target, history));
      offsetReaders.add(new OffsetReader(id, groupIds, target, history));
    }
    finalClients.addAll(List.of(sequenceWriter, reassigner, tailReader, logStartReader));
    quorumChanger.ifPresent(finalClients::add);
    finalClients.addAll(sequenceReaders);
    finalClients.addAll(offsetReaders);
    loadThreads = new ClientThreads(history);
    finalClients.forEach(loadThreads::startSharedClient);
    createLoadClients().forEach(loadThreads::startOwnedClient);
    transactionLoad =
        usesTransactions ? Optional.of(new TransactionLoad(target, history)) : Optional.empty();
    transactionLoad.ifPresent(load -> load.startClients(loadThreads));
    memberThreads = new ClientThreads(history);
    for (GroupProgress group : groups) {
      IntStream.range(0, MEMBERS_PER_GROUP)
          .forEach(_ -> memberThreads.startOwnedClient(new GroupMember(group, target, history)));
    }
  }

  /**
   * Adds a share group to the load, before the first fault.
   *
   * @param catchUp waits until every broker has the latest metadata
   */
  public void startShareGroup(Runnable catchUp) throws ExecutionException, InterruptedException {
    ShareLoad.startMembers(target, history, memberThreads, catchUp);
    hasShareGroup = true;
  }

  /** Returns the topics that hold acknowledged records, committed offsets or transactions. */
  public List<String> listReplicatedTopics() {
    return Stream.of(
            DataTopics.NAMES,
            TransactionLoad.TOPICS,
            hasShareGroup ? List.of(OFFSETS_TOPIC, ShareLoad.STATE_TOPIC) : List.of(OFFSETS_TOPIC),
            transactionLoad.map(_ -> List.of("__transaction_state")).orElse(List.of()))
        .flatMap(List::stream)
        .toList();
  }

  /** Stops the load and records the final reads. Every fault must have ended. */
  public void finishRecording() throws InterruptedException {
    loadThreads.stopClients();
    try {
      if (transactionLoad.isPresent()) {
        transactionLoad.get().runRemainingCases(Waits.TIMEOUT);
      }
      quorumChanger.ifPresent(QuorumChanger::restoreVoters);
      int lastIndex =
          Waits.retryUntilSuccess("a commit", () -> sequenceWriter.writeEntry().orElseThrow());
      sequenceReaders.forEach(reader -> reader.recordFinalView(lastIndex));
      waitForControllers();
      reassigner.recordFinalReplicas();
      Map<TopicPartition, Long> endOffsets = tailReader.readToEnd();
      for (TopicPartition partition : DataTopics.listPartitions(DataTopic.PLAIN)) {
        long endOffset = Objects.requireNonNull(endOffsets.get(partition));
        groups.forEach(group -> group.waitUntilRead(partition, endOffset));
      }
      if (hasShareGroup) {
        ShareLoad.waitUntilConsumed(target);
      }
      memberThreads.stopClients();
      var finalReader = new RecordReader(Consumed.FINAL_READER, target, history);
      finalClients.add(finalReader);
      finalReader.readToEnd();
      Waits.waitUntil("log start offsets", logStartReader::recordLogStarts);
      transactionLoad.ifPresent(TransactionLoad::recordFinalState);
      for (String groupId : groupIds) {
        Waits.waitUntil(
            "the committed offsets of group " + groupId,
            () -> offsetReaders.stream().anyMatch(reader -> reader.recordOffsets(groupId)));
      }
      history.append(new Completion(history.getTimeMicros()));
    } catch (AssertionError e) {
      history.appendFailure("final reads", e + ", cause: " + e.getCause());
    }
  }

  @Override
  public void close() {
    loadThreads.close();
    memberThreads.close();
    finalClients.forEach(Client::close);
    transactionLoad.ifPresent(TransactionLoad::close);
  }

  /** Waits until every controller is a voter that has fetched what is committed now. */
  private void waitForControllers() {
    try (Admin admin = target.createAdmin()) {
      Callable<QuorumInfo> query = () -> admin.describeMetadataQuorum().quorumInfo().get();
      long highWatermark = Waits.retryUntilSuccess("the quorum's state", query).highWatermark();
      Waits.waitUntil(
          "every controller to reach offset " + highWatermark,
          () ->
              CatchUpConditions.haveVotersReached(
                  highWatermark,
                  target.controllers().keySet(),
                  query.call().voters().stream()
                      .collect(
                          Collectors.toMap(
                              QuorumInfo.ReplicaState::replicaId,
                              QuorumInfo.ReplicaState::logEndOffset))));
    }
  }

  private List<Client> createLoadClients() {
    var clients = new ArrayList<Client>();
    var operationCount = new AtomicInteger();
    Stream.concat(target.controllers().keySet().stream(), target.brokers().keySet().stream())
        .forEach(id -> clients.add(new TopicClient(target, id, operationCount, history)));
    target
        .controllers()
        .keySet()
        .forEach(id -> clients.add(new QuorumObserver(id, target, history)));
    var acknowledgedOffsets = new ConcurrentHashMap<TopicPartition, Long>();
    for (int id : target.brokers().keySet()) {
      clients.add(new TopicCycler(id, target, history));
      clients.add(new EndOffsetReader(id, target, history));
      clients.add(new OffsetProber(id, acknowledgedOffsets, target, history));
    }
    DataTopics.NAMES.forEach(
        topic -> clients.add(new RetryingProducer(new TopicPartition(topic, 0), target, history)));
    IntStream.range(0, PRODUCER_TIMEOUTS.size())
        .forEach(id ->
            clients.add(
                new RecordProducer(
                    id, PRODUCER_TIMEOUTS.get(id), acknowledgedOffsets, target, history)));
    return clients;
  }
}
