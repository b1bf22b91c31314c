package io.towline.node;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.feature.Feature;
import io.towline.network.ApiRegistry;
import io.towline.network.Server;
import io.towline.network.VersionRange;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.EpochFence;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse;
import io.towline.protocol.message.common.ApiVersionsResponseBuilder;
import io.towline.raft.RaftNode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers ApiVersions with a server's APIs and the cluster's features. */
public final class ApiVersionsHandler {
  private static final Pattern SOFTWARE_NAME =
      Pattern.compile("[a-zA-Z0-9](?:[a-zA-Z0-9.-]*[a-zA-Z0-9])?");
  private static final int FIRST_VERSION_WITH_SOFTWARE_NAME = 3;
  private static final int FIRST_VERSION_WITH_LEVEL_ZERO = 4;

  /** A hash map by name gives the features the order in which stock lists them. */
  private static final List<ApiVersionsResponse.SupportedFeature> SUPPORTED_FEATURES =
      List.copyOf(
          Arrays.stream(Feature.values())
              .collect(
                  Collectors.toMap(
                      Feature::featureName,
                      feature ->
                          new ApiVersionsResponse.SupportedFeature(
                              feature.featureName(), feature.minLevel(), feature.maxLevel())))
              .values());

  private final Supplier<MetadataImage> images;
  private final RaftNode raft;

  /** Feature levels, and the last offset of their image, by which a peer detects its lag. */
  private record Finalized(Map<String, Short> levels, long epoch) {}

  public ApiVersionsHandler(Supplier<MetadataImage> images, RaftNode raft) {
    this.images = images;
    this.raft = raft;
  }

  /** Serves a controller listener, advertising exactly the registered APIs. */
  public void register(Server server) {
    register(server, server::getApiVersions, _ -> true);
  }

  /**
   * Serves a listener.
   *
   * @param isAddressee whether the cluster id and node id in a request name this node
   */
  public void register(
      ApiRegistry registry,
      Supplier<Map<ApiKey, VersionRange>> apis,
      Predicate<ApiVersionsRequest> isAddressee) {
    registry.register(
        ApiVersionsRequest.class,
        exchange -> {
          ApiVersionsRequest request = exchange.request();
          if (!isValid(request, exchange.version())) {
            exchange.sendResponse(createError(ErrorCode.INVALID_REQUEST));
          } else if (request.clusterId() != null && !isAddressee.test(request)) {
            exchange.sendResponse(createError(ErrorCode.REBOOTSTRAP_REQUIRED));
          } else {
            exchange.sendResponse(
                createResponse(apis.get(), exchange.version(), exchange.clientId()));
          }
        });
  }

  private static boolean isValid(ApiVersionsRequest request, short version) {
    return version < FIRST_VERSION_WITH_SOFTWARE_NAME
        || (SOFTWARE_NAME.matcher(request.clientSoftwareName()).matches()
            && SOFTWARE_NAME.matcher(request.clientSoftwareVersion()).matches()
            && (request.clusterId() == null) == (request.nodeId() == -1));
  }

  private static ApiVersionsResponse createError(ErrorCode error) {
    return new ApiVersionsResponseBuilder().setErrorCode(error.code()).build();
  }

  private ApiVersionsResponse createResponse(
      Map<ApiKey, VersionRange> apis, short version, @Nullable String clientId) {
    Stream<ApiVersionsResponse.SupportedFeature> features =
        EpochFence.parseEpoch(clientId) == EpochFence.ANY_EPOCH
            ? SUPPORTED_FEATURES.stream()
            : Stream.concat(
                SUPPORTED_FEATURES.stream(), Stream.of(PeerCapabilities.getHandshakeFeature()));
    Finalized current = getFinalized();
    return new ApiVersionsResponse(
        ErrorCode.NONE.code(),
        apis.entrySet().stream()
            .map(api ->
                new ApiVersionsResponse.ApiVersion(
                    api.getKey().id(), (short) api.getValue().min(), (short) api.getValue().max()))
            .toList(),
        0,
        features
            .filter(feature -> feature.minVersion() > 0 || version >= FIRST_VERSION_WITH_LEVEL_ZERO)
            .toList(),
        current.epoch(),
        current.levels().entrySet().stream()
            .map(level ->
                new ApiVersionsResponse.FinalizedFeature(
                    level.getKey(), level.getValue(), level.getValue()))
            .toList(),
        false);
  }

  private Finalized getFinalized() {
    MetadataImage image = images.get();
    var levels = new HashMap<>(image.features().levels());
    short kraftVersion = raft.getStatus().kraftVersion();
    if (kraftVersion > 0 && !levels.isEmpty()) {
      levels.put(Feature.KRAFT.featureName(), kraftVersion);
    }
    return new Finalized(levels, levels.isEmpty() ? -1 : image.endOffset() - 1);
  }
}
