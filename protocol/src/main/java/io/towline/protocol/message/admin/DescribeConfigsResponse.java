package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to {@link DescribeConfigsRequest}. */
@Schema(api = ApiKey.DESCRIBE_CONFIGS, minVersion = 1, maxVersion = 4, flexibleSince = 4)
public record DescribeConfigsResponse(int throttleTimeMs, List<Result> results)
    implements Response {
  /** The configs of one resource. */
  public record Result(
      short errorCode,
      @Nullable String errorMessage,
      byte resourceType,
      String resourceName,
      List<Entry> configs) {}

  /** One key. The value of a sensitive one is null. */
  public record Entry(
      String name,
      @Nullable String value,
      boolean readOnly,
      @Field(defaultValue = "-1") byte configSource,
      boolean isSensitive,
      List<Synonym> synonyms,
      @Field(since = 3) byte configType,
      @Field(since = 3) @Nullable String documentation) {}

  /** One source of a value. */
  public record Synonym(String name, @Nullable String value, byte source) {}
}
