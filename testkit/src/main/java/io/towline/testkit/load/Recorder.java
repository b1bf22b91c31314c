package io.towline.testkit.load;

import io.towline.testkit.Waits;
import io.towline.testkit.history.Event.Completion;
import io.towline.testkit.history.Event.Consumed;
import io.towline.testkit.history.Event.Setup;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;

/** Runs every kind of client against a new cluster, and then reads the cluster's final state. */
public final class Recorder implements AutoCloseable {
  private static final int PRODUCER_COUNT = 3;
  private static final List<String> GROUP_PROTOCOLS = List.of("classic", "consumer");
  private static final int MEMBERS_PER_GROUP = 2;
  private static final Duration FAILURE_BACKOFF = Duration.ofSeconds(1);

  private final Target target;
  private final HistoryWriter history;
  private final SequenceWriter sequenceWriter;
  private final Reassigner reassigner;
  private final RecordReader tailReader;
  private final List<SequenceReader> sequenceReaders = new ArrayList<>();
  private final List<OffsetReader> offsetReaders = new ArrayList<>();

  /** The clients that also take part in the final reads. The others close when they stop. */
  private final List<Client> finalClients = new ArrayList<>();

  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean stopped;

  /** Creates the data topics and starts the load. */
  public Recorder(Target target, HistoryWriter history)
      throws ExecutionException, InterruptedException {
    this.target = target;
    this.history = history;
    history.append(new Setup(target.stockControllerIds(), target.brokers().keySet()));
    try (Admin admin =
        Admin.create(target.buildClientProperties(Map.of("request.timeout.ms", "30000")))) {
      DataTopics.createTopics(admin);
    }
    sequenceWriter = new SequenceWriter(target, history);
    reassigner = new Reassigner(target, history);
    tailReader = new RecordReader("tail", target, history);
    target
        .brokers()
        .forEach((id, address) -> sequenceReaders.add(new SequenceReader(id, address, history)));
    GROUP_PROTOCOLS.forEach(
        protocol -> offsetReaders.add(new OffsetReader(protocol, target, history)));
    finalClients.addAll(List.of(sequenceWriter, reassigner, tailReader));
    finalClients.addAll(sequenceReaders);
    finalClients.addAll(offsetReaders);
    finalClients.forEach(this::startClient);
    createLoadClients().forEach(this::startClient);
  }

  /** Returns the topics that hold acknowledged records or committed offsets. */
  public static List<String> listReplicatedTopics() {
    return Stream.concat(DataTopics.NAMES.stream(), Stream.of("__consumer_offsets")).toList();
  }

  /** Stops the load and records the final reads. Every fault must have ended. */
  public void finishRecording() throws InterruptedException {
    stopClients();
    try {
      int lastIndex =
          Waits.retryUntilSuccess("a commit", () -> sequenceWriter.writeEntry().orElseThrow());
      sequenceReaders.forEach(reader -> reader.recordFinalView(lastIndex));
      reassigner.recordFinalReplicas();
      offsetReaders.forEach(reader -> Waits.waitUntil("committed offsets", reader::recordOffsets));
      tailReader.readToEnd();
      var finalReader = new RecordReader(Consumed.FINAL_READER, target, history);
      finalClients.add(finalReader);
      finalReader.readToEnd();
      history.append(new Completion(history.getTimeMicros()));
    } catch (AssertionError e) {
      history.appendFailure("final reads", e + ", cause: " + e.getCause());
    }
  }

  @Override
  public void close() {
    stopped = true;
    threads.forEach(Thread::interrupt);
    try {
      stopClients();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    finalClients.forEach(Client::close);
  }

  private List<Client> createLoadClients() {
    var clients = new ArrayList<Client>();
    var operationCount = new AtomicInteger();
    Stream.concat(target.controllers().keySet().stream(), target.brokers().keySet().stream())
        .forEach(id -> clients.add(new TopicClient(target, id, operationCount, history)));
    target
        .controllers()
        .forEach((id, address) -> clients.add(new QuorumObserver(id, address, history)));
    IntStream.range(0, PRODUCER_COUNT)
        .forEach(id -> clients.add(new RecordProducer(id, target, history)));
    for (String protocol : GROUP_PROTOCOLS) {
      IntStream.range(0, MEMBERS_PER_GROUP)
          .forEach(_ -> clients.add(new GroupMember(protocol, target, history)));
    }
    return clients;
  }

  private void startClient(Client client) {
    boolean isClosedAtStop = !finalClients.contains(client);
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .name(client.getClass().getSimpleName())
            .start(() -> {
              runSteps(client);
              if (isClosedAtStop) {
                client.close();
              }
            }));
  }

  private void runSteps(Client client) {
    while (!stopped) {
      try {
        client.runStep();
      } catch (Exception | AssertionError e) {
        history.appendFailure(client.getClass().getSimpleName(), e + ", cause: " + e.getCause());
        Waits.sleep(FAILURE_BACKOFF);
      }
    }
  }

  private void stopClients() throws InterruptedException {
    stopped = true;
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
