package io.towline.simulator.dataplane;

import static io.towline.simulator.dataplane.Batches.createBatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.towline.broker.fetch.ConsumerConfirmations;
import io.towline.broker.fetch.FetchHandler;
import io.towline.broker.fetch.FetchOrigin;
import io.towline.broker.fetch.OffsetLookups;
import io.towline.broker.fetch.ResponseReader;
import io.towline.broker.partition.DiskExecutor;
import io.towline.broker.partition.ExpectedElections;
import io.towline.config.resource.MemoryPool;
import io.towline.network.RequestMemory;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.FullDirectories;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ListOffsetsResponse;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** See journal/bugs/storage/D-661-one-directory-delays-others.md. */
class DirectoryIsolationTest {
  private final ScriptedCluster cluster = new ScriptedCluster(2);
  private final ScriptedBroker leader = cluster.getBroker(1);

  DirectoryIsolationTest() throws IOException {
    cluster.createTopic(2, 1, 2, 3);
    assertThat(getStore(0)).isNotEqualTo(getStore(1));
  }

  @Test
  void readsEachDirectoryOnItsOwnThreads() throws IOException {
    var usedStores = new ArrayList<LogStore>();

    var response =
        fetchUncachedPartitions(store -> {
          usedStores.add(store);
          return leader.getScheduler();
        });

    assertThat(cluster.awaitResponse(response).responses().getFirst().partitions())
        .extracting(Batches::readValues)
        .containsExactly(List.of("a"), List.of("a"));
    assertThat(usedStores).containsExactly(getStore(0), getStore(1));
  }

  @Test
  void searchesOneDirectoryWhileAnotherIsStalled() {
    cluster.awaitResponse(leader.produce(0, -1, createBatch("a")));
    cluster.awaitResponse(leader.produce(1, -1, createBatch("b")));
    var stalledTasks = new ArrayList<Runnable>();
    DiskExecutor executor =
        createDiskExecutor(
            store -> store.equals(getStore(0)) ? stalledTasks::add : leader.getScheduler());

    var ofBoth = searchPartitions(executor, 0, 1);
    var ofSecond = searchPartitions(executor, 1);

    assertThat(cluster.awaitResponse(ofSecond).topics().getFirst().partitions())
        .extracting(ListOffsetsResponse.Partition::offset)
        .containsExactly(0L);
    assertThat(ofBoth).isNotDone();
    assertThat(stalledTasks).hasSize(1);
    stalledTasks.getFirst().run();
    assertThat(cluster.awaitResponse(ofBoth).topics().getFirst().partitions())
        .extracting(
            ListOffsetsResponse.Partition::partitionIndex, ListOffsetsResponse.Partition::offset)
        .containsExactly(tuple(0, 0L), tuple(1, 0L));
  }

  /** Expected to fail. */
  @Test
  void answersForOneDirectoryWhileAnotherIsStalled() throws IOException {
    var response =
        fetchUncachedPartitions(
            store -> store.equals(getStore(0)) ? _ -> {} : leader.getScheduler());

    cluster.runFor(ScriptedCluster.MAX_LAG_MS);

    assertThatThrownBy(() -> assertThat(response).isDone()).isInstanceOf(AssertionError.class);
  }

  @Test
  void refusesOnlyTheBatchesOfTheFullDirectory() throws IOException {
    fillDirectories(0);

    assertThat(produceToBothPartitions(12))
        .containsExactly(ErrorCode.NOT_ENOUGH_REPLICAS, ErrorCode.NONE);
    assertThat(produceToBothPartitions(7))
        .as("a version of kafkajs")
        .containsOnly(ErrorCode.NOT_ENOUGH_REPLICAS);
  }

  @Test
  void namesTheNewLeaderOfAPartitionBesideARefusedOne() throws IOException {
    cluster.electLeader(2, 1, 2, 3);
    fillDirectories(0, 1);

    assertThat(produceToBothPartitions(7))
        .containsExactly(ErrorCode.NOT_LEADER_OR_FOLLOWER, ErrorCode.NOT_ENOUGH_REPLICAS);
  }

  @Test
  void awaitsTheIsrOnlyInTheDirectoryThatExpectsElections() {
    Uuid fullId = leader.getDirectoryId(leader.paths.indexOf(getStore(0).getDirectory()));
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    leader
        .getPlane()
        .getReplicas()
        .getBroker()
        .expectElections(
            new ExpectedElections(
                new FullDirectories(Set.of(fullId)), Set.of(getStore(0)), Long.MAX_VALUE));
    cluster.getBroker(2).isDiskStalled = true;

    var inFullDirectory = leader.produce(0, 1, createBatch("a"));

    assertThat(cluster.awaitError(leader.produce(1, 1, createBatch("b"))))
        .isEqualTo(ErrorCode.NONE);
    assertThat(inFullDirectory).isNotDone();
  }

  /** Only the stores of {@code partitions} notice that the volume is full. */
  private void fillDirectories(int... partitions) throws IOException {
    leader.disk.setCapacityBytes(8_000_000);
    FullDiskTest.writeForeignFile(leader, 10_000);
    for (int partition : partitions) {
      getStore(partition).checkSpace();
    }
  }

  private List<ErrorCode> produceToBothPartitions(int version) {
    List<ProduceRequest.Partition> partitions =
        IntStream.range(0, 2)
            .mapToObj(
                index -> new ProduceRequest.Partition(index, new Records.Memory(createBatch("a"))))
            .toList();
    var topic = new ProduceRequest.Topic(ScriptedCluster.TOPIC, Uuid.ZERO, partitions);
    return cluster
        .awaitResponse(leader.produce(topic, 1, version))
        .responses()
        .getFirst()
        .partitionResponses()
        .stream()
        .map(result -> ErrorCode.forCode(result.errorCode()))
        .toList();
  }

  private CompletableFuture<ListOffsetsResponse> searchPartitions(
      DiskExecutor executor, int... partitions) {
    var topic =
        new ListOffsetsRequest.Topic(
            ScriptedCluster.TOPIC,
            IntStream.of(partitions)
                .mapToObj(index -> new ListOffsetsRequest.Partition(index, -1, Batches.TIMESTAMP))
                .toList());
    var response = new CompletableFuture<ListOffsetsResponse>();
    new OffsetLookups(leader.getPlane().getReplicas(), executor)
        .listOffsets(
            new ListOffsetsRequest(-1, (byte) 0, List.of(topic), 0),
            (short) 11,
            ScriptedBroker.CALLER,
            leader.getScheduler(),
            response::complete);
    return response;
  }

  private static DiskExecutor createDiskExecutor(Function<LogStore, Executor> executors) {
    return new DiskExecutor() {
      @Override
      public void execute(Runnable task) {
        throw new AssertionError("The read used the threads that all directories share");
      }

      @Override
      public Executor getExecutor(LogStore store) {
        return executors.apply(store);
      }
    };
  }

  private LogStore getStore(int partition) {
    return leader.getReplica(partition).getStore();
  }

  private CompletableFuture<FetchResponse> fetchUncachedPartitions(
      Function<LogStore, Executor> executors) throws IOException {
    for (int partition = 0; partition < 2; partition++) {
      cluster.awaitResponse(leader.produce(partition, -1, createBatch("a")));
      getStore(partition).checkpoint();
      leader.getReplica(partition).getLog().shrinkCache(0);
    }
    DiskExecutor executor = createDiskExecutor(executors);
    var replicas = leader.getPlane().getReplicas();
    var reader = new ResponseReader(replicas, executor, executor, 1 << 20);
    var response = new CompletableFuture<FetchResponse>();
    var topic =
        new FetchRequest.Topic(
            "",
            cluster.getTopicId(),
            List.of(Batches.createPosition(0, 0), Batches.createPosition(1, 0)));

    new FetchHandler(replicas, reader, 1, 1, new MemoryPool(1 << 20), new Random(1))
        .handle(
            Batches.buildFetch(cluster.getTopicId(), Batches.createPosition(0, 0))
                .setTopics(List.of(topic))
                .build(),
            new FetchOrigin(
                ScriptedBroker.CALLER,
                (short) 17,
                ScriptedBroker.LISTENER,
                leader.getScheduler(),
                new ConsumerConfirmations(),
                RequestMemory.UNCOUNTED,
                response::complete));

    return response;
  }
}
