package io.towline.controller.cluster;

import io.towline.config.Config;
import io.towline.network.Endpoint;
import io.towline.node.ControllerChannel;
import io.towline.node.PeerCapabilities;
import io.towline.node.QuorumLink;
import io.towline.node.follower.MetadataListener;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.ControllerResponse;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.ControllerRegistrationRequest;
import io.towline.protocol.message.cluster.ControllerRegistrationResponse;
import io.towline.protocol.metadata.RegisterControllerRecord;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this controller's own registration in the log, whichever node leads. */
public final class ControllerRegistrar implements MetadataListener {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerRegistrar.class);
  private static final int REQUEST_TIMEOUT_MS = 30_000;
  private static final long RETRY_DELAY_MS = 1_000;

  private final ControllerRegistrationRequest request;
  private final QuorumLink link;
  private final ControllerChannel channel;
  private final AtomicBoolean isAttemptRunning = new AtomicBoolean();

  public ControllerRegistrar(
      int nodeId,
      Uuid incarnationId,
      List<Endpoint> endpoints,
      Config config,
      QuorumLink link,
      ControllerChannel channel) {
    this.link = link;
    this.channel = channel;
    request =
        new ControllerRegistrationRequest(
            nodeId,
            incarnationId,
            false,
            endpoints.stream().map(Endpoint::toRegistered).toList(),
            PeerCapabilities.appendSessionTimeout(
                PeerCapabilities.listControllerFeatures(
                    config.get(ClusterSettings.SUSPICION_TIMEOUT_MS)),
                config.get(ClusterSettings.SESSION_TIMEOUT_MS)));
  }

  /** Registers whenever the log shows no incarnation, or another. The next update is the retry. */
  @Override
  public void handleUpdate(MetadataUpdate update) {
    RegisterControllerRecord registered =
        update.image().cluster().controllers().get(request.controllerId());
    boolean isCurrent =
        registered != null && registered.incarnationId().equals(request.incarnationId());
    if (!isCurrent
        && update.isCaughtUp()
        && update.image().metadataVersion().supportsControllerRegistration()
        && isAttemptRunning.compareAndSet(false, true)) {
      var _ =
          channel
              .send(request, ControllerResponse::isNotController, REQUEST_TIMEOUT_MS)
              .whenComplete(this::handleResult);
    }
  }

  private void handleResult(
      @Nullable ControllerRegistrationResponse response, @Nullable Throwable error) {
    if (response == null || response.errorCode() != ErrorCode.NONE.code()) {
      LOG.warn(
          "Could not register controller {}, will retry: {}",
          request.controllerId(),
          response == null ? String.valueOf(error) : ErrorCode.forCode(response.errorCode()));
    }
    // After a success the delay lets the record reach this node's own image.
    link.schedule(() -> isAttemptRunning.set(false), RETRY_DELAY_MS);
  }
}
