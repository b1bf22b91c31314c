package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.fetch.ConsumerConfirmations;
import io.towline.broker.fetch.FetchHandler;
import io.towline.broker.fetch.FetchOrigin;
import io.towline.broker.fetch.ResponseReader;
import io.towline.broker.partition.DiskExecutor;
import io.towline.config.resource.MemoryPool;
import io.towline.network.RequestMemory;
import io.towline.protocol.message.fetch.FetchResponse;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DiskReadHandoffTest {
  @Test
  void leavesTheFileOfADiskThreadOpenWhenTheEventLoopReturnsLater() throws IOException {
    ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
    ScriptedBroker broker = cluster.getBroker(1);
    String value = "v".repeat(100_000);
    cluster.awaitResponse(broker.produce(-1, Batches.createBatch(value)));
    broker.getReplica(0).getStore().checkpoint();
    broker.getReplica(0).getLog().shrinkCache(0);

    // The event loop continues while the disk thread is between its read and the file's lease.
    var fileOpened = new CompletableFuture<Void>();
    var loopReturned = new CompletableFuture<Void>();
    var response = new CompletableFuture<FetchResponse>();
    DiskExecutor diskExecutor =
        task -> {
          var read = CompletableFuture.runAsync(task, Thread::startVirtualThread);
          var _ =
              read.whenComplete((_, failure) ->
                  response.completeExceptionally(
                      new AssertionError("The read ended without a response", failure)));
          CompletableFuture.anyOf(fileOpened, read).join();
        };
    RequestMemory memory =
        createMemory(() -> {
          fileOpened.complete(null);
          loopReturned.join();
        });
    var replicas = broker.getPlane().getReplicas();
    var reader = new ResponseReader(replicas, diskExecutor, diskExecutor, 1 << 20);
    new FetchHandler(replicas, reader, 1, 1, new MemoryPool(1 << 20), new Random(1))
        .handle(
            Batches.buildFetch(cluster.getTopicId(), Batches.createPosition(0, 0)).build(),
            new FetchOrigin(
                ScriptedBroker.CALLER,
                (short) 17,
                ScriptedBroker.LISTENER,
                broker.getScheduler(),
                new ConsumerConfirmations(),
                memory,
                response::complete));
    cluster.awaitResponse(fileOpened);
    loopReturned.complete(null);

    assertThat(Batches.readValues(response.join().responses().getFirst().partitions().getFirst()))
        .containsExactly(value);
  }

  /**
   * Returns the memory of a plaintext connection, whose {@code canSendFiles} runs {@code listener}.
   */
  private static RequestMemory createMemory(Runnable listener) {
    return (RequestMemory)
        Proxy.newProxyInstance(
            RequestMemory.class.getClassLoader(),
            new Class<?>[] {RequestMemory.class},
            (_, method, arguments) -> {
              if (!method.getName().equals("canSendFiles")) {
                return method.invoke(RequestMemory.UNCOUNTED, arguments);
              }
              listener.run();
              return true;
            });
  }
}
