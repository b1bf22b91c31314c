package io.towline.broker.lifecycle;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.feature.Feature;
import io.towline.network.Endpoint;
import io.towline.node.ControllerChannel;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.BrokerRegistrationRequest;
import io.towline.protocol.message.cluster.BrokerRegistrationResponse;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Registers one incarnation of a broker with the active controller. */
public final class Registrar {
  private static final Logger LOG = LoggerFactory.getLogger(Registrar.class);
  private static final int RETRY_BACKOFF_MS = 100;

  private final Config config;
  private final String clusterId;
  private final List<Endpoint> endpoints;
  private final ControllerChannel channel;

  public Registrar(
      Config config, String clusterId, List<Endpoint> endpoints, ControllerChannel channel) {
    this.config = config;
    this.clusterId = clusterId;
    this.endpoints = endpoints;
    this.channel = channel;
  }

  /**
   * Registers, retrying until the registration timeout, and returns the broker epoch.
   *
   * @param previousEpoch the epoch up to which the directories hold every acknowledged record, or
   *     -1
   */
  public long register(Uuid incarnationId, List<Uuid> directoryIds, long previousEpoch)
      throws BrokerStartException, InterruptedException {
    BrokerRegistrationRequest request = createRequest(incarnationId, directoryIds, previousEpoch);
    long deadlineNanos =
        System.nanoTime()
            + MILLISECONDS.toNanos(config.get(LifecycleSettings.REGISTRATION_TIMEOUT_MS));
    ErrorCode previousError = ErrorCode.NONE;
    while (true) {
      int remainingMs = (int) TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
      BrokerRegistrationResponse response =
          sendRegistration(request, Math.max(remainingMs, RETRY_BACKOFF_MS));
      ErrorCode error = ErrorCode.forCode(response.errorCode());
      if (error == ErrorCode.NONE) {
        LOG.info(
            "Registered broker {} with epoch {} (previous epoch {})",
            request.brokerId(),
            response.brokerEpoch(),
            previousEpoch);
        return response.brokerEpoch();
      }
      if (error == ErrorCode.INCONSISTENT_CLUSTER_ID || remainingMs <= RETRY_BACKOFF_MS) {
        throw new BrokerStartException(
            "The controller refused to register broker %d: %s"
                .formatted(request.brokerId(), describeError(error)));
      }
      if (error != previousError) {
        LOG.info(
            "Retrying the registration of broker {}: {}", request.brokerId(), describeError(error));
        previousError = error;
      }
      Thread.sleep(RETRY_BACKOFF_MS);
    }
  }

  private BrokerRegistrationResponse sendRegistration(
      BrokerRegistrationRequest request, int timeoutMs)
      throws BrokerStartException, InterruptedException {
    try {
      return channel
          .send(
              request,
              response -> response.errorCode() == ErrorCode.NOT_CONTROLLER.code(),
              timeoutMs)
          .get();
    } catch (ExecutionException e) {
      throw new BrokerStartException(
          "Cannot register broker %d. %s"
              .formatted(request.brokerId(), requireNonNull(e.getCause()).getMessage()));
    }
  }

  private BrokerRegistrationRequest createRequest(
      Uuid incarnationId, List<Uuid> directoryIds, long previousEpoch) {
    return new BrokerRegistrationRequest(
        config.get(NodeSettings.NODE_ID),
        clusterId,
        incarnationId,
        endpoints.stream().map(Endpoint::toRegistered).toList(),
        Feature.getSupportedRanges(),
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
