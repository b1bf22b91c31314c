package io.towline.broker.admin;

import io.towline.broker.lifecycle.MetadataApplier;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.metadata.MetadataImage;
import io.towline.network.ApiRegistry;
import io.towline.network.Envelopes;
import io.towline.network.Network;
import io.towline.network.VersionRange;
import io.towline.node.ActiveControllerChannel;
import io.towline.node.ApiVersionsHandler;
import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.client.DescribeClusterRequest;
import io.towline.protocol.message.client.DescribeTopicPartitionsRequest;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.raft.RaftNode;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Serves a broker's control-plane APIs: those answered from metadata and those forwarded. */
public final class AdminApis implements AutoCloseable {
  private static final int BACKGROUND_THREAD_COUNT = 2;

  private final Config config;
  private final int brokerId;
  private final String clusterId;
  private final RaftNode raft;
  private final Supplier<MetadataImage> images;
  private final Forwarder forwarder;
  private final TopicCreator topicCreator;

  /** Builds large responses. Its queue holds at most one request for each connection. */
  private final ExecutorService backgroundExecutor =
      Executors.newFixedThreadPool(
          BACKGROUND_THREAD_COUNT, Thread.ofPlatform().name("broker-admin-", 0).daemon().factory());

  public AdminApis(
      Config config,
      String clusterId,
      Network network,
      RaftNode raft,
      Supplier<MetadataImage> images,
      MetadataApplier applier) {
    this.config = config;
    this.clusterId = clusterId;
    this.raft = raft;
    this.images = images;
    brokerId = config.get(NodeSettings.NODE_ID);
    forwarder =
        new Forwarder(
            new ChannelPool(
                () -> new ActiveControllerChannel(network, raft, Integer.toString(brokerId))),
            applier);
    topicCreator = new TopicCreator(config, forwarder);
    raft.addLeaderListener(forwarder::refreshControllerVersions);
    forwarder.refreshControllerVersions();
  }

  public TopicCreator getTopicCreator() {
    return topicCreator;
  }

  /**
   * Registers the handlers.
   *
   * @param localVersions the versions of every API that the broker's listeners serve
   */
  public void registerApis(
      ApiRegistry registry, Supplier<Map<ApiKey, VersionRange>> localVersions) {
    new ApiVersionsHandler(images, raft)
        .register(
            registry,
            () -> getAdvertisedVersions(localVersions.get()),
            request -> clusterId.equals(request.clusterId()) && request.nodeId() == brokerId);
    registry.register(
        MetadataRequest.class,
        new MetadataHandler(config, clusterId, images, topicCreator, backgroundExecutor)::handle);
    registry.register(
        DescribeClusterRequest.class,
        new DescribeClusterHandler(brokerId, clusterId, images)::handle);
    var topicPartitions = new TopicPartitionsHandler(config, images);
    registry.register(
        DescribeTopicPartitionsRequest.class,
        exchange ->
            backgroundExecutor.execute(
                () -> exchange.sendResponse(topicPartitions.describe(exchange))));
    for (ApiKey key : ApiKey.values()) {
      // AllocateProducerIds may travel in an Envelope, but clients cannot send it.
      if (Envelopes.isForwardable(key) && key != ApiKey.ALLOCATE_PRODUCER_IDS) {
        registerForwarded(registry, Api.forKey(key));
      }
    }
  }

  @Override
  public void close() {
    forwarder.close();
    backgroundExecutor.shutdownNow();
  }

  private <Q extends Request<R>, R extends Response> void registerForwarded(
      ApiRegistry registry, Api<Q, R> api) {
    registry.register(api.requestCodec().type(), forwarder::forward);
  }

  private Map<ApiKey, VersionRange> getAdvertisedVersions(Map<ApiKey, VersionRange> local) {
    var advertised = new EnumMap<ApiKey, VersionRange>(ApiKey.class);
    local.forEach((api, range) ->
        forwarder.limitVersions(api, range).ifPresent(limited -> advertised.put(api, limited)));
    // Older librdkafka compresses only if Produce v0 is listed, though it never sends that version.
    advertised.computeIfPresent(ApiKey.PRODUCE, (_, range) -> new VersionRange(0, range.max()));
    return advertised;
  }
}
