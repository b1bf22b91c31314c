package io.towline.coordinator.record;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A classic group that is stable or empty. */
@Schema(maxVersion = 4, flexibleSince = 4)
public record ClassicGroupValue(
    String protocolType,
    int generation,
    @Nullable String protocol,
    @Nullable String leader,
    @Field(since = 2, defaultValue = "-1") long currentStateTimestamp,
    List<Member> members) {
  /** One member, with its subscription for the selected protocol. */
  public record Member(
      String memberId,
      @Field(since = 3, defaultValue = "null") @Nullable String groupInstanceId,
      String clientId,
      String clientHost,
      @Field(since = 1, defaultValue = "-1") int rebalanceTimeout,
      int sessionTimeout,
      byte[] subscription,
      byte[] assignment) {}
}
