package io.towline.broker.lifecycle;

import io.towline.config.concurrent.Scheduler;
import io.towline.coordinator.shard.RemoteClocks;
import io.towline.metadata.Cluster;
import io.towline.network.Futures;
import io.towline.network.RequestSender;
import io.towline.node.admin.StatusValues;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.extension.StatusKeys;
import io.towline.protocol.message.admin.DescribeConfigsResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The wall clocks of the active controller and of one peer, since the controller may share this
 * broker's host. The peer changes with each sample, so one slow clock delays expiry only at times.
 * Thread-safe; the sampling runs on the link's thread.
 */
public final class ClusterClocks implements RemoteClocks, MetadataListener {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterClocks.class);
  private static final int SAMPLE_INTERVAL_MS = 60_000;
  private static final int RETRY_INTERVAL_MS = 1_000;
  private static final int REQUEST_TIMEOUT_MS = 5_000;

  /**
   * The last reading of a peer's clock.
   *
   * @param offsetMs the peer's wall clock minus the local monotonic one
   * @param isRequired whether that clock is more independent than the controller's
   */
  private record Sample(long offsetMs, boolean isRequired) {}

  private final ControllerClock controllerClock;
  private final ClockSteps localSteps;
  private final ClockPeers peers;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final List<ClockPeers.Peer> remainingPeers = new ArrayList<>();
  private Runnable cancelTimer = () -> {};
  private boolean isRequestInFlight;
  private long nextWarningMs;

  /** Belongs to the listener's thread. */
  private @Nullable Cluster lastCluster;

  private volatile @Nullable Sample sample;
  private volatile boolean awaitsSample = true;

  public ClusterClocks(ClockPeers peers, BooleanSupplier followsOtherNode, RandomGenerator random) {
    this.peers = peers;
    this.random = random;
    scheduler = peers.link();
    controllerClock = new ControllerClock(scheduler::getNowMs, followsOtherNode);
    localSteps = new ClockSteps(scheduler);
    nextWarningMs = scheduler.getNowMs() + SAMPLE_INTERVAL_MS;
  }

  @Override
  public long getExpiryTimeMs(long retentionMs, long timestampMs) {
    return Math.min(getEarliestTimeMs(), localSteps.getTimeMs(retentionMs, timestampMs));
  }

  /** Returns 0, by which nothing expires, until a required peer has responded. */
  @Override
  public long getEarliestTimeMs() {
    long controllerTimeMs = controllerClock.getTimeMs();
    if (awaitsSample) {
      return 0;
    }
    Sample last = sample;
    return last == null
        ? controllerTimeMs
        : Math.min(controllerTimeMs, scheduler.getNowMs() + last.offsetMs());
  }

  /** Omits a peer that is not required, because clients see stored times. */
  @Override
  public long getLatestTimeMs() {
    long controllerTimeMs = controllerClock.getTimeMs();
    Sample last = sample;
    return last == null || !last.isRequired()
        ? controllerTimeMs
        : Math.max(controllerTimeMs, scheduler.getNowMs() + last.offsetMs());
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // An unchanged part of an image is the same instance.
  public void handleUpdate(MetadataUpdate update) {
    controllerClock.handleUpdate(update);
    if (sample == null && update.isCaughtUp() && update.image().cluster() != lastCluster) {
      lastCluster = update.image().cluster();
      scheduler.execute(() -> {
        remainingPeers.clear();
        requestSample();
      });
    }
  }

  private void requestSample() {
    if (isRequestInFlight) {
      return;
    }
    cancelTimer.run();
    if (remainingPeers.isEmpty()) {
      remainingPeers.addAll(peers.listPeers());
      Collections.shuffle(remainingPeers, random);
    }
    if (remainingPeers.isEmpty()) {
      sample = null;
      awaitsSample = false;
      scheduleSample(SAMPLE_INTERVAL_MS);
      return;
    }
    ClockPeers.Peer peer = remainingPeers.removeLast();
    awaitsSample = sample == null && peers.isMoreIndependentThanController(peer);
    RequestSender sender = peers.connect(peer);
    if (sender == null) {
      handleResponse(peer, null);
      return;
    }
    isRequestInFlight = true;
    Futures.handleResult(
        sender.send(StatusValues.buildRequest(peer.nodeId(), StatusKeys.CLOCK), REQUEST_TIMEOUT_MS),
        (response, _) ->
            scheduler.execute(() -> {
              sender.close();
              isRequestInFlight = false;
              handleResponse(peer, response);
            }));
  }

  private void handleResponse(ClockPeers.Peer peer, @Nullable DescribeConfigsResponse response) {
    long nowMs = scheduler.getNowMs();
    if (response == null) {
      if (awaitsSample && nowMs >= nextWarningMs) {
        nextWarningMs = nowMs + SAMPLE_INTERVAL_MS;
        LOG.warn(
            "Nothing expires by age on this broker until it has read another node's clock, and node {} does not respond. Start that node, or unregister it if it is decommissioned",
            peer.nodeId());
      }
      scheduleSample(sample == null ? RETRY_INTERVAL_MS : SAMPLE_INTERVAL_MS);
      return;
    }
    // Release 0.3.0, and stock after a rollback, respond without a value.
    StatusValues.readValue(response)
        .filter(value -> value.matches("[0-9]{1,18}"))
        .ifPresent(value ->
            sample =
                new Sample(
                    Long.parseLong(value) - nowMs, peers.isMoreIndependentThanController(peer)));
    awaitsSample = false;
    scheduleSample(SAMPLE_INTERVAL_MS);
  }

  private void scheduleSample(long delayMs) {
    cancelTimer = scheduler.schedule(this::requestSample, delayMs);
  }
}
