package io.towline.protocol.message.data;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** The answer to a {@link DescribeLogDirsRequest}. */
@Schema(api = ApiKey.DESCRIBE_LOG_DIRS, minVersion = 1, maxVersion = 5, flexibleSince = 2)
public record DescribeLogDirsResponse(
    int throttleTimeMs, @Field(since = 3) short errorCode, List<Directory> results)
    implements Response {
  /** One log directory. */
  public record Directory(
      short errorCode,
      String logDir,
      List<Topic> topics,
      @Field(since = 4, defaultValue = "-1") long totalBytes,
      @Field(since = 4, defaultValue = "-1") long usableBytes,
      @Field(since = 5) boolean isCordoned) {}

  /** The directory's logs of one topic. */
  public record Topic(String name, List<Partition> partitions) {}

  /** One log; {@code isFutureKey} marks the copy that a move between directories is building. */
  public record Partition(
      int partitionIndex, long partitionSize, long offsetLag, boolean isFutureKey) {}
}
