package io.towline.broker.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.partition.Scheduler;
import io.towline.broker.replication.Peers;
import io.towline.config.Config;
import io.towline.metadata.Broker;
import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ForwardingChannelsTest implements Scheduler, Peers {
  private static final Broker LEADER =
      new Broker(
          2, 1, Uuid.ZERO, List.of(), List.of(), null, false, false, false, List.of(), null, 1);

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ForwardingChannels channels =
      new ForwardingChannels(
          this, this, () -> new Config("test", Map.of("max.connections.per.ip", "40")));
  private long nowMs;
  private int openCount;

  @Test
  void staysFarBelowTheConnectionLimitAndKeepsAnOwnerOnItsConnection() {
    for (int owner = 0; owner < 60; owner++) {
      assertThat(channels.getSender(owner, LEADER)).isNotNull();
    }
    assertThat(openCount).isEqualTo(6);

    nowMs = 20_000;
    RequestSender shared = channels.getSender(59, LEADER);
    nowMs = 40_000;
    tasks.remove().run();
    assertThat(openCount).isOne();
    assertThat(channels.getSender(59, LEADER)).isSameAs(shared);
    assertThat(channels.getSender(60, LEADER)).isNotSameAs(shared);
  }

  @Override
  public RequestSender connect(Broker broker) {
    openCount++;
    return new RequestSender() {
      @Override
      public <R extends Response> CompletableFuture<R> send(
          Request<R> request, VersionRange versions, int timeoutMs) {
        return new CompletableFuture<>();
      }

      @Override
      public void close() {
        openCount--;
      }
    };
  }

  @Override
  public Scheduler getScheduler(int brokerId) {
    return this;
  }

  @Override
  public long getNowMs() {
    return nowMs;
  }

  @Override
  public long getWallClockMs() {
    return nowMs;
  }

  @Override
  public void schedule(Runnable task, long delayMs) {
    tasks.add(task);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }
}
