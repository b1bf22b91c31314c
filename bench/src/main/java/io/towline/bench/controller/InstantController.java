package io.towline.bench.controller;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.controller.ControllerCore;
import io.towline.controller.QuorumAccess;
import io.towline.controller.balance.load.BackgroundWork;
import io.towline.controller.comparison.BrokerChannel;
import io.towline.controller.engine.RequestOperation;
import io.towline.controller.operation.Instants;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.BootstrapRecords;
import io.towline.metadata.log.MetadataBatchBuilder;
import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.network.Endpoint;
import io.towline.network.SecurityProtocol;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.ReplicatedLog;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/** An active controller whose log commits each batch as soon as it is appended. */
final class InstantController implements ReplicatedLog {
  static final String CLUSTER_ID = "dG93bGluZS1iZW5jaG1hcms";
  private static final int NODE_ID = 100_000;
  private static final int EPOCH = 1;
  private static final RequestContext CONTEXT =
      new RequestContext(
          new Caller(Principal.ANONYMOUS, InetAddress.getLoopbackAddress(), Authorizer.DISABLED),
          (short) 0,
          null,
          new Endpoint("CONTROLLER", "", 0, SecurityProtocol.PLAINTEXT),
          false);

  private final ControllerCore core;
  private final ArrayDeque<Long> uncommittedEndOffsets = new ArrayDeque<>();
  private MetadataImage image = MetadataImage.EMPTY;
  private Instants time = new Instants(0, 0);
  private long recordCount;
  private long sizeBytes;
  private long longestPollNanos;

  InstantController(Map<String, String> settings) {
    MetadataVersion version = MetadataVersion.LATEST;
    var quorum =
        new QuorumAccess(
            this,
            (_, pending) -> image = Objects.requireNonNullElse(pending, image),
            () ->
                MetadataBatchBuilder.encode(
                    BootstrapRecords.create(version, Map.of(), List.of()), version, 0),
            () -> 0);
    var config =
        new Config("benchmark", settings)
            .withOverrides(Map.of(NodeSettings.NODE_ID.name(), Integer.toString(NODE_ID)));
    core =
        new ControllerCore(
            config,
            CLUSTER_ID,
            quorum,
            BrokerChannel.DISCONNECTED,
            BackgroundWork.INLINE,
            new SplittableRandom(1));
    core.handleLeaderChange(NODE_ID, EPOCH, image, time);
    runUntilIdle();
  }

  MetadataImage getImage() {
    return image;
  }

  long getRecordCount() {
    return recordCount;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the longest time that a heartbeat could have waited since the last call. */
  long takeLongestPollNanos() {
    long result = longestPollNanos;
    longestPollNanos = 0;
    return result;
  }

  /** Executes {@code request}, and throws if the whole of it fails. */
  <R extends Response> void execute(Request<R> request) {
    submit(core.getHandler(request), request);
    runUntilIdle();
  }

  void fenceBrokers(List<Broker> brokers) {
    brokers.forEach(broker -> core.handleBrokerExit(broker.id(), broker.epoch()));
    runUntilIdle();
  }

  @Override
  public void append(int epoch, ByteBuffer batch) {
    recordCount += RecordBatch.wrap(batch).recordCount();
    sizeBytes += batch.remaining();
    uncommittedEndOffsets.add(recordCount);
  }

  @Override
  public void resign(int epoch) {
    throw new IllegalStateException("The controller resigned epoch " + epoch);
  }

  @Override
  public long[] getObserverOffsets() {
    return new long[0];
  }

  @Override
  public void writeSnapshot(
      LogPosition snapshotId, long lastTimestampMs, Iterator<ByteBuffer> dataBatches) {
    throw new IllegalStateException("The controller wrote snapshot " + snapshotId);
  }

  private <Q extends Request<R>, R extends Response> void submit(
      RequestHandler<Q, R> handler, Request<R> request) {
    core.getEngine()
        .submit(
            new RequestOperation<>(
                handler,
                handler.getRequestType().cast(request),
                CONTEXT,
                (response, error) -> {
                  if (error != ErrorCode.NONE) {
                    throw new IllegalStateException(
                        "%s failed: %s".formatted(request.getClass().getSimpleName(), error));
                  }
                }),
            0);
  }

  private void runUntilIdle() {
    for (boolean isBusy = true; isBusy; ) {
      long startNanos = System.nanoTime();
      isBusy =
          core.getEngine().poll(time) <= time.monotonicMs() || !uncommittedEndOffsets.isEmpty();
      longestPollNanos = Math.max(longestPollNanos, System.nanoTime() - startNanos);
      while (!uncommittedEndOffsets.isEmpty()) {
        core.getEngine()
            .handleBatchCommit(EPOCH, uncommittedEndOffsets.remove(), time.monotonicMs());
      }
      // Pacing looks at the backlog once a millisecond. Otherwise time stops, so no lease ends.
      if (!isBusy && !core.getEngine().isIdle()) {
        time = new Instants(time.monotonicMs() + 1, 0);
        isBusy = true;
      }
    }
  }
}
