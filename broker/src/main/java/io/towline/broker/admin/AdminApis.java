package io.towline.broker.admin;

import io.towline.broker.client.ClientRecognition;
import io.towline.broker.directory.LogDirectories;
import io.towline.broker.forward.Forwarder;
import io.towline.broker.transaction.SuccessorLookup;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.network.ApiRegistry;
import io.towline.network.Envelopes;
import io.towline.network.Network;
import io.towline.network.VersionRange;
import io.towline.node.ApiVersionsHandler;
import io.towline.node.admin.LocalAdminApis;
import io.towline.node.admin.TokenAccess;
import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.extension.RelayClientId;
import io.towline.protocol.message.admin.AlterConfigsRequest;
import io.towline.protocol.message.admin.CreateDelegationTokenRequest;
import io.towline.protocol.message.admin.CreateDelegationTokenResponse;
import io.towline.protocol.message.admin.ExpireDelegationTokenRequest;
import io.towline.protocol.message.admin.ExpireDelegationTokenResponse;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.admin.RenewDelegationTokenRequest;
import io.towline.protocol.message.admin.RenewDelegationTokenResponse;
import io.towline.protocol.message.client.DescribeClusterRequest;
import io.towline.protocol.message.client.DescribeTopicPartitionsRequest;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.raft.RaftNode;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/** Serves a broker's control-plane APIs: those answered from metadata and those forwarded. */
public final class AdminApis implements AutoCloseable {

  private final Config config;
  private final int brokerId;
  private final String clusterId;
  private final Network network;
  private final LocalAdminApis localAdmin;
  private final RaftNode raft;
  private final Supplier<MetadataImage> images;
  private final Forwarder forwarder;
  private final ReplicaExpander expander;
  private final TopicCreator topicCreator;
  private final DiskProbe diskProbe;

  private final BackgroundResponder background = new BackgroundResponder();

  public AdminApis(
      Config config,
      String clusterId,
      Network network,
      RaftNode raft,
      Supplier<MetadataImage> images,
      Forwarder forwarder,
      TopicCreator topicCreator,
      LocalAdminApis localAdmin,
      LogDirectories directories) {
    diskProbe = new DiskProbe(config, images, directories);
    this.network = network;
    this.localAdmin = localAdmin;
    this.config = config;
    this.clusterId = clusterId;
    this.raft = raft;
    this.images = images;
    brokerId = config.get(NodeSettings.NODE_ID);
    this.forwarder = forwarder;
    expander = new ReplicaExpander(config, images, forwarder);
    this.topicCreator = topicCreator;
    raft.addLeaderListener(forwarder::refreshControllerVersions);
    forwarder.refreshControllerVersions();
  }

  /**
   * Registers the handlers.
   *
   * @param localVersions the versions of every API that the broker's listeners serve
   */
  public void registerApis(
      ApiRegistry registry,
      Supplier<Map<ApiKey, VersionRange>> localVersions,
      SuccessorLookup successors) {
    new ApiVersionsHandler(images, raft)
        .register(
            diskProbe.wrapRegistry(ClientRecognition.recordHandshakes(registry)),
            () -> getAdvertisedVersions(localVersions.get()),
            request -> clusterId.equals(request.clusterId()) && request.nodeId() == brokerId);
    var gate = new LiveBrokerGate(images);
    var metadata = new MetadataHandler(config, clusterId, images, topicCreator, successors);
    registry.register(
        MetadataRequest.class,
        exchange -> gate.runWhenOpen(exchange, () -> metadata.handle(exchange)));
    var clusters = new DescribeClusterHandler(brokerId, clusterId, images);
    registry.register(
        DescribeClusterRequest.class,
        exchange -> {
          if (exchange.request().includeFencedBrokers()) {
            clusters.handle(exchange);
          } else {
            gate.runWhenOpen(exchange, () -> clusters.handle(exchange));
          }
        });

    registry.register(
        DescribeTopicPartitionsRequest.class, new TopicPartitionsHandler(config, images)::handle);
    localAdmin.registerBrokerApis(registry);
    registerCheckedApis(registry);
    for (ApiKey key : ApiKey.values()) {
      // AllocateProducerIds may travel in an Envelope, but clients cannot send it.
      if (Envelopes.isForwardable(key)
          && key != ApiKey.ALLOCATE_PRODUCER_IDS
          && !localVersions.get().containsKey(key)) {
        registerForwarded(registry, Api.forKey(key));
      }
    }
  }

  @Override
  public void close() {
    expander.close();
    forwarder.close();
    background.close();
  }

  /** Registers the forwarded APIs that the broker checks first. */
  private void registerCheckedApis(ApiRegistry registry) {
    var configs =
        new ConfigChangeHandler(
            images,
            new BrokerConfigChecks(config, network, localAdmin.getSettings()),
            new StockConfigCheck(network, brokerId),
            localAdmin.getLoggers(),
            forwarder);
    registry.register(
        AlterConfigsRequest.class,
        exchange -> background.execute(exchange, () -> configs.handleReplacement(exchange)));
    registry.register(
        IncrementalAlterConfigsRequest.class,
        exchange -> {
          // Only the check of a broker's keys may block.
          List<IncrementalAlterConfigsRequest.Resource> resources = exchange.request().resources();
          if (resources.size() == 1
              && resources.getFirst().resourceType() == ConfigResource.TOPIC) {
            configs.handleIncremental(exchange);
          } else {
            background.execute(exchange, () -> configs.handleIncremental(exchange));
          }
        });
    short error = ErrorCode.DELEGATION_TOKEN_REQUEST_NOT_ALLOWED.code();
    registerTokenApi(
        registry,
        CreateDelegationTokenRequest.class,
        caller ->
            new CreateDelegationTokenResponse(
                error,
                caller.type(),
                caller.name(),
                caller.type(),
                caller.name(),
                -1,
                -1,
                -1,
                "",
                new byte[0],
                0));
    registerTokenApi(
        registry,
        RenewDelegationTokenRequest.class,
        _ -> new RenewDelegationTokenResponse(error, -1, 0));
    registerTokenApi(
        registry,
        ExpireDelegationTokenRequest.class,
        _ -> new ExpireDelegationTokenResponse(error, -1, 0));
  }

  /** The controller cannot see how the client connected, so the broker checks that. */
  private <Q extends Request<R>, R extends Response> void registerTokenApi(
      ApiRegistry registry, Class<Q> type, Function<Principal, R> refusal) {
    registry.register(
        type,
        exchange -> {
          if (TokenAccess.isAllowed(exchange.principal(), exchange.listener(), false)) {
            forwarder.forward(exchange);
          } else {
            exchange.sendResponse(refusal.apply(exchange.principal()));
          }
        });
  }

  private <Q extends Request<R>, R extends Response> void registerForwarded(
      ApiRegistry registry, Api<Q, R> api) {
    registry.register(api.requestCodec().type(), forwarder::forward);
  }

  private Map<ApiKey, VersionRange> getAdvertisedVersions(Map<ApiKey, VersionRange> local) {
    var advertised = new EnumMap<ApiKey, VersionRange>(ApiKey.class);
    local.forEach((api, range) ->
        forwarder.limitVersions(api, range).ifPresent(limited -> advertised.put(api, limited)));
    advertised.keySet().removeAll(RelayClientId.APIS);
    // Older librdkafka compresses only if Produce v0 is listed, though it never sends that version.
    advertised.computeIfPresent(ApiKey.PRODUCE, (_, range) -> new VersionRange(0, range.max()));
    return advertised;
  }
}
