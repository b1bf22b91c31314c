package io.towline.network;

import io.towline.protocol.ApiKey;
import io.towline.protocol.message.common.ApiVersionsResponse;
import java.util.EnumMap;
import java.util.Map;

/** An inclusive range of API versions. */
public record VersionRange(int min, int max) {
  public static final VersionRange ALL = new VersionRange(0, Short.MAX_VALUE);

  public static VersionRange atLeast(int min) {
    return new VersionRange(min, Short.MAX_VALUE);
  }

  /** Returns the ranges that a peer advertises for the APIs that Towline knows. */
  public static Map<ApiKey, VersionRange> readRanges(ApiVersionsResponse response) {
    var ranges = new EnumMap<ApiKey, VersionRange>(ApiKey.class);
    for (ApiVersionsResponse.ApiVersion entry : response.apiKeys()) {
      ApiKey key = ApiKey.findById(entry.apiKey());
      if (key != null) {
        ranges.put(key, new VersionRange(entry.minVersion(), entry.maxVersion()));
      }
    }
    return ranges;
  }

  public VersionRange intersect(VersionRange other) {
    int commonMin = Math.max(min, other.min);
    int commonMax = Math.min(max, other.max);
    return new VersionRange(commonMin, commonMax);
  }

  public boolean isEmpty() {
    return min > max;
  }

  public boolean contains(int version) {
    return version >= min && version <= max;
  }
}
