package io.towline.raft.driver;

import static io.towline.raft.TestBatches.readValues;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.network.Authorizer;
import io.towline.network.Network;
import io.towline.network.Server;
import io.towline.network.transport.NettyNetwork;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse;
import io.towline.protocol.message.common.ApiVersionsResponseBuilder;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftListener;
import io.towline.raft.TestBatches;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A voter or an observer on real sockets and files, whose state is the list of committed values.
 */
final class TestNode implements RaftListener, AutoCloseable {
  final int id;
  final Network network;
  final RaftDriver driver;
  private final List<String> values = new ArrayList<>();
  private final List<String> loadingValues = new ArrayList<>();
  private LogPosition appliedPosition = new LogPosition(0, 0);
  private int snapshotChunkCount;
  volatile int ledEpoch = -1;
  volatile boolean isSnapshotRequested;
  volatile boolean isSnapshotCurrent;

  TestNode(Config config, MetaProperties identity, Disk disk) throws IOException {
    id = identity.nodeId();
    network = new NettyNetwork(config);
    driver = RaftDriver.open(config, identity, network, disk);
    boolean isController =
        config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.CONTROLLER);
    Server server =
        isController
            ? network.createServer(NodeSettings.Role.CONTROLLER, Authorizer.DISABLED)
            : null;
    driver.start(this);
    if (server != null) {
      driver.registerApis(server);
      server.register(
          ApiVersionsRequest.class, exchange -> exchange.sendResponse(describeVersions(server)));
      server.start();
    }
  }

  @Override
  public synchronized void handleCommit(ByteBuffer batches, long highWatermark) {
    values.addAll(readValues(batches));
    RecordBatch last = RecordBatch.split(batches).getLast();
    appliedPosition = new LogPosition(last.endOffset(), last.leaderEpoch());
  }

  @Override
  public synchronized void handleSnapshotChunk(
      LogPosition snapshotId, ByteBuffer batches, boolean isFirst, boolean isLast) {
    snapshotChunkCount++;
    if (isFirst) {
      loadingValues.clear();
    }
    loadingValues.addAll(readValues(batches));
    if (isLast) {
      values.clear();
      values.addAll(loadingValues);
      appliedPosition = snapshotId;
    }
  }

  @Override
  public void handleLeaderChange(int leaderId, int epoch) {
    ledEpoch = leaderId == id ? epoch : -1;
  }

  @Override
  public void handleCurrentSnapshot() {
    isSnapshotCurrent = true;
  }

  @Override
  public void handleSnapshotRequest() {
    isSnapshotRequested = true;
  }

  synchronized List<String> getValues() {
    return List.copyOf(values);
  }

  synchronized int getSnapshotChunkCount() {
    return snapshotChunkCount;
  }

  /** Replaces the whole history with {@code snapshotValues}, as a compaction would. */
  LogPosition writeSnapshot(List<String> snapshotValues) throws IOException {
    LogPosition position;
    synchronized (this) {
      position = appliedPosition;
    }
    driver.writeSnapshot(
        position,
        0,
        snapshotValues.stream().map(value -> TestBatches.buildBatch(0, 0, value)).iterator());
    return position;
  }

  @Override
  public void close() {
    driver.close();
    network.close();
  }

  private static ApiVersionsResponse describeVersions(Server server) {
    return new ApiVersionsResponseBuilder()
        .setApiKeys(
            server.getApiVersions().entrySet().stream()
                .map(api ->
                    new ApiVersionsResponse.ApiVersion(
                        api.getKey().id(),
                        (short) api.getValue().min(),
                        (short) api.getValue().max()))
                .toList())
        .setSupportedFeatures(
            List.of(
                new ApiVersionsResponse.SupportedFeature("kraft.version", (short) 0, (short) 1)))
        .build();
  }
}
