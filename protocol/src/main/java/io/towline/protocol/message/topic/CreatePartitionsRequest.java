package io.towline.protocol.message.topic;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds partitions to existing topics. */
@Schema(api = ApiKey.CREATE_PARTITIONS, maxVersion = 3, flexibleSince = 2)
public record CreatePartitionsRequest(List<Topic> topics, int timeoutMs, boolean validateOnly)
    implements Request<CreatePartitionsResponse> {
  /** A topic's new total partition count, and optionally the replicas of the added partitions. */
  public record Topic(String name, int count, @Nullable List<Assignment> assignments) {}

  /** The replicas of one partition, preferred leader first. */
  public record Assignment(int[] brokerIds) {}
}
