package io.towline.node.admin;

import io.towline.metadata.ConfigResource;
import io.towline.metadata.config.ConfigSource;
import io.towline.network.Caller;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.extension.StatusKeys;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.protocol.message.admin.DescribeConfigsResponse;
import io.towline.protocol.message.admin.DescribeConfigsResponseBuilder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's state that no API of the protocol carries, for the {@code towline} command and for
 * brokers. Only the exact request of {@link #buildRequest} reads a value, so no config listing
 * shows it. Thread-safe.
 */
public final class StatusValues {
  private final Map<DescribeConfigsRequest, Map.Entry<String, Supplier<String>>> values =
      new ConcurrentHashMap<>();

  /** Builds the request for {@code key}, which a node that lacks it answers without an entry. */
  public static DescribeConfigsRequest buildRequest(int nodeId, String key) {
    var resource =
        new DescribeConfigsRequest.Resource(
            ConfigResource.BROKER, Integer.toString(nodeId), List.of(key));
    return new DescribeConfigsRequest(List.of(resource), false, false);
  }

  public static Optional<String> readValue(DescribeConfigsResponse response) {
    return response.results().stream()
        .flatMap(result -> result.configs().stream())
        .findFirst()
        .map(DescribeConfigsResponse.Entry::value);
  }

  public void addValue(int nodeId, String key, Supplier<String> valueSupplier) {
    values.put(buildRequest(nodeId, key), Map.entry(key, valueSupplier));
  }

  public void addClock(int nodeId, LongSupplier wallClockMs) {
    addValue(nodeId, StatusKeys.CLOCK, () -> Long.toString(wallClockMs.getAsLong()));
  }

  /** Returns null unless {@code request} reads a value that {@code caller} may see. */
  public @Nullable DescribeConfigsResponse describeValue(
      DescribeConfigsRequest request, Caller caller) {
    var value = request.resources().size() == 1 ? values.get(request) : null;
    if (value == null
        || !(caller.isAllowedOnCluster(AclOperation.DESCRIBE)
            || caller.isAllowedOnCluster(AclOperation.CLUSTER_ACTION))) {
      return null;
    }
    var entry =
        new DescribeConfigsResponseBuilder.Entry()
            .setName(value.getKey())
            .setValue(value.getValue().get())
            .setReadOnly(true)
            .setConfigSource(ConfigSource.DEFAULT.code())
            .build();
    String nodeName = request.resources().getFirst().resourceName();
    return new DescribeConfigsResponse(
        0,
        List.of(
            new DescribeConfigsResponse.Result(
                ErrorCode.NONE.code(), "", ConfigResource.BROKER, nodeName, List.of(entry))));
  }
}
