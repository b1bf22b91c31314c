package io.towline.simulator.quorum;

import io.netty.buffer.Unpooled;
import io.towline.config.Config;
import io.towline.network.Connection;
import io.towline.network.Exchange;
import io.towline.raft.core.io.InboundRequest;
import io.towline.raft.core.io.ObserverRegistry;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.disk.MetadataDirectory;
import io.towline.raft.fanout.DirectoryLogSource;
import io.towline.raft.fanout.FanOut;
import io.towline.raft.fanout.FanOutResources;
import io.towline.raft.fanout.FanOutThread;
import io.towline.simulator.engine.Machine;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;

/** Runs production's {@link FanOut} in a simulated controller. */
final class SimulatedFanOut implements FanOutThread, FanOut.VoterPath {
  private static final Config CONFIG = new Config("simulator", Map.of());

  private final ReplicaHost host;
  private final Machine machine;

  private SimulatedFanOut(ReplicaHost host) {
    this.host = host;
    machine = host.getNode().getMachine();
  }

  /** Its buffers are on the heap, because a killed process releases none. */
  static FanOut createFanOut(
      ReplicaHost host,
      RaftConfig config,
      MetadataDirectory directory,
      ObserverRegistry observers) {
    var adapter = new SimulatedFanOut(host);
    return new FanOut(
        CONFIG,
        config,
        host.getView(),
        adapter,
        new DirectoryLogSource(
            config,
            directory,
            () -> host.submit(_ -> host.getApplication().handleSnapshotRequest()),
            host::resign),
        observers,
        new FanOutResources(
            List.of(adapter),
            List.of(adapter),
            sizeBytes -> Unpooled.buffer(sizeBytes, sizeBytes)));
  }

  @Override
  public long getNowMs() {
    return machine.getScheduler().getNowMs();
  }

  @Override
  public long getWallClockMs() {
    return machine.getWallClockMs();
  }

  /** The delay lets the core publish another view before {@code task} runs. */
  @Override
  public boolean tryExecute(Runnable task) {
    host.getProcess().scheduleUs(machine.getScheduler().getRandom().nextInt(100), task);
    return true;
  }

  @Override
  public Runnable schedule(Runnable task, long delayMs) {
    var pending = new AtomicReference<>(task);
    host.getProcess().scheduleMs(delayMs, () -> pending.get().run());
    return () -> pending.set(() -> {});
  }

  @Override
  public boolean isCurrentThread() {
    return true;
  }

  @Override
  public void adoptConnection(Connection connection) {
    // A simulated socket belongs to no thread.
  }

  @Override
  public boolean isWriterOf(Exchange<?, ?> exchange) {
    return true;
  }

  @Override
  public void submitRequest(Exchange<?, ?> exchange) {
    InboundRequest inbound = ((FetchExchange<?, ?>) exchange).getInboundRequest();
    host.submit(replica -> replica.handleRequest(inbound));
  }
}
