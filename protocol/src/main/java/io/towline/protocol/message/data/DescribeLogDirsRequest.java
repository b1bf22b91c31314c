package io.towline.protocol.message.data;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists a broker's log directories with the given partitions, or with all if {@code topics} is
 * null.
 */
@Schema(api = ApiKey.DESCRIBE_LOG_DIRS, minVersion = 1, maxVersion = 5, flexibleSince = 2)
public record DescribeLogDirsRequest(@Nullable List<Topic> topics)
    implements Request<DescribeLogDirsResponse> {
  /** The partitions of one topic. */
  public record Topic(String topic, int[] partitions) {}
}
