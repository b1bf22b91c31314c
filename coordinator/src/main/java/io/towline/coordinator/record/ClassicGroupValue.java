package io.towline.coordinator.record;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
  /** Returns this group with a new member id for {@code instanceId}, if it has that instance. */
  public Optional<ClassicGroupValue> replaceMemberId(String instanceId, String memberId) {
    for (int index = 0; index < members.size(); index++) {
      Member member = members.get(index);
      if (instanceId.equals(member.groupInstanceId)) {
        var replaced = new ArrayList<>(members);
        replaced.set(
            index, new ClassicGroupValueBuilder.Member(member).setMemberId(memberId).build());
        return Optional.of(
            new ClassicGroupValue(
                protocolType,
                generation,
                protocol,
                member.memberId.equals(leader) ? memberId : leader,
                currentStateTimestamp,
                replaced));
      }
    }
    return Optional.empty();
  }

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
