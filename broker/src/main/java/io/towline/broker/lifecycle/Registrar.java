package io.towline.broker.lifecycle;

import static java.util.Objects.requireNonNull;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.network.Endpoint;
import io.towline.network.Futures;
import io.towline.node.ControllerChannel;
import io.towline.node.PeerCapabilities;
import io.towline.node.QuorumLink;
import io.towline.protocol.ControllerResponse;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.RegistrationOrder;
import io.towline.protocol.extension.RelayLevel;
import io.towline.protocol.message.cluster.BrokerRegistrationRequest;
import io.towline.protocol.message.cluster.BrokerRegistrationResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers one incarnation of a broker with the active controller. */
public final class Registrar {
  private static final Logger LOG = LoggerFactory.getLogger(Registrar.class);
  private static final int RETRY_BACKOFF_MS = 100;

  private final Config config;
  private final String clusterId;
  private final List<Endpoint> endpoints;
  private final RelayLevel relayLevel;
  private final QuorumLink link;
  private final ControllerChannel channel;

  public Registrar(
      Config config,
      String clusterId,
      List<Endpoint> endpoints,
      RelayLevel relayLevel,
      QuorumLink link,
      ControllerChannel channel) {
    this.link = link;
    this.config = config;
    this.clusterId = clusterId;
    this.endpoints = endpoints;
    this.relayLevel = relayLevel;
    this.channel = channel;
  }

  /**
   * Registers, retrying until the registration timeout, and returns the broker epoch. The future
   * fails with a {@link BrokerStartException}.
   *
   * @param previousEpoch the epoch up to which the directories hold every acknowledged record, or
   *     -1
   * @param metadata this broker's latest committed metadata
   */
  public CompletableFuture<Long> register(
      Uuid incarnationId,
      List<Uuid> directoryIds,
      long previousEpoch,
      Supplier<MetadataView> metadata) {
    var registration =
        new Registration(createRequest(incarnationId, directoryIds, previousEpoch), metadata);
    registration.sendRequest();
    return registration.epoch;
  }

  /** The attempts of one registration, of which one is in flight at a time. */
  private final class Registration {
    private final Supplier<MetadataView> metadata;
    private final CompletableFuture<Long> epoch = new CompletableFuture<>();
    private long deadlineMs = computeDeadlineMs();
    private BrokerRegistrationRequest request;
    private ErrorCode previousError = ErrorCode.NONE;

    Registration(BrokerRegistrationRequest request, Supplier<MetadataView> metadata) {
      this.metadata = metadata;
      this.request = request;
    }

    void sendRequest() {
      Futures.handleResult(
          channel.send(
              request,
              ControllerResponse::isNotController,
              (int) Math.max(deadlineMs - link.getNowMs(), RETRY_BACKOFF_MS)),
          (response, failure) -> {
            if (response != null) {
              handleResponse(response);
            } else {
              fail(
                  "Cannot register broker %d. %s"
                      .formatted(request.brokerId(), requireNonNull(failure).getMessage()));
            }
          });
    }

    private void handleResponse(BrokerRegistrationResponse response) {
      ErrorCode error = ErrorCode.forCode(response.errorCode());
      if (error == ErrorCode.BROKER_NOT_AVAILABLE) {
        // The fence of a whole zone can take longer than the timeout.
        deadlineMs = computeDeadlineMs();
      }
      if (error == ErrorCode.NONE) {
        LOG.info(
            "Registered broker {} with epoch {} (previous epoch {})",
            request.brokerId(),
            response.brokerEpoch(),
            Math.max(-1, request.previousBrokerEpoch()));
        epoch.complete(response.brokerEpoch());
      } else if (error == ErrorCode.INCONSISTENT_CLUSTER_ID
          || deadlineMs - link.getNowMs() <= RETRY_BACKOFF_MS) {
        fail(
            "The controller refused to register broker %d: %s"
                .formatted(request.brokerId(), describeError(error)));
      } else if (error == ErrorCode.STALE_BROKER_EPOCH && updateObservedEpoch()) {
        sendRequest();
      } else {
        if (error != previousError) {
          LOG.info(
              "Retrying the registration of broker {}: {}",
              request.brokerId(),
              describeError(error));
          previousError = error;
        }
        link.schedule(this::sendRequest, RETRY_BACKOFF_MS);
      }
    }

    /** Names the registration in the metadata, and returns whether that has changed the request. */
    private boolean updateObservedEpoch() {
      Broker registered = metadata.get().getBroker(request.brokerId());
      if (registered == null || !RegistrationOrder.isPossiblyStale(request, registered.epoch())) {
        return false;
      }
      request =
          createRequest(
              request.incarnationId(),
              request.logDirs(),
              RegistrationOrder.encodeObservedEpoch(registered.epoch()));
      return true;
    }

    private void fail(String message) {
      epoch.completeExceptionally(new BrokerStartException(message));
    }
  }

  private long computeDeadlineMs() {
    return link.getNowMs() + config.get(LifecycleSettings.REGISTRATION_TIMEOUT_MS);
  }

  private BrokerRegistrationRequest createRequest(
      Uuid incarnationId, List<Uuid> directoryIds, long previousEpoch) {
    return new BrokerRegistrationRequest(
        config.get(NodeSettings.NODE_ID),
        clusterId,
        incarnationId,
        endpoints.stream().map(Endpoint::toRegistered).toList(),
        relayLevel.appendTo(PeerCapabilities.listBrokerFeatures()),
        config.find(LifecycleSettings.RACK).orElse(null),
        false,
        directoryIds.stream().sorted().toList(),
        previousEpoch);
  }

  private String describeError(ErrorCode error) {
    return error
        + ": "
        + switch (error) {
          case DUPLICATE_BROKER_REGISTRATION ->
              "another process has this node.id, or the lease of the previous one has not expired yet";
          case BROKER_NOT_AVAILABLE -> "the controller is still fencing the previous process";
          case STALE_BROKER_EPOCH ->
              "this broker has not yet fetched the metadata with its previous registration";
          case INCONSISTENT_CLUSTER_ID ->
              "the log directories are formatted with cluster.id=%s, which is not the controllers'"
                  .formatted(clusterId);
          case CLUSTER_AUTHORIZATION_FAILED ->
              "the broker's principal needs CLUSTER_ACTION on the cluster";
          case UNSUPPORTED_VERSION ->
              "the cluster has a feature level that Towline does not support";
          default -> error.defaultMessage();
        };
  }
}
