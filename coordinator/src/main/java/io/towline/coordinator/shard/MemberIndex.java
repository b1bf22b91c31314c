package io.towline.coordinator.shard;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.LeaveGroupRequest;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The members of one group, by member id and by the instance id of a static member. */
public class MemberIndex<M extends MemberIndex.Member> {
  /** The identity of a member. It changes only while the member is not in an index. */
  public interface Member {
    String getId();

    @Nullable String getInstanceId();
  }

  private final String groupId;
  private final Map<String, M> byId;
  private final Map<String, M> byInstanceId = new HashMap<>();

  /** Creates an index that iterates in the order of {@code emptyMap}. */
  public MemberIndex(String groupId, Map<String, M> emptyMap) {
    this.groupId = groupId;
    byId = emptyMap;
  }

  /** Returns a view of the members. */
  public final Collection<M> getAll() {
    return byId.values();
  }

  public final int getCount() {
    return byId.size();
  }

  /** Returns the member that has {@code instanceId}, or {@code memberId} if that is null. */
  public final @Nullable M find(String memberId, @Nullable String instanceId) {
    return instanceId == null ? byId.get(memberId) : byInstanceId.get(instanceId);
  }

  public final @Nullable M findStatic(@Nullable String instanceId) {
    return instanceId == null ? null : byInstanceId.get(instanceId);
  }

  /** Returns the member, and throws if it is unknown or a newer one has its instance id. */
  public final M require(String memberId, @Nullable String instanceId) {
    M member = find(memberId, instanceId);
    if (member == null) {
      throw new ApiException(
          ErrorCode.UNKNOWN_MEMBER_ID, "Member %s is not in group %s".formatted(memberId, groupId));
    }
    if (!member.getId().equals(memberId)) {
      throw new ApiException(
          ErrorCode.FENCED_INSTANCE_ID,
          "Member %s has replaced this one as instance %s".formatted(member.getId(), instanceId));
    }
    return member;
  }

  /** As {@link #require}, but an administrator may name a static member by instance id alone. */
  public final M requireLeaving(LeaveGroupRequest.Member identity) {
    M member = identity.memberId().isEmpty() ? findStatic(identity.groupInstanceId()) : null;
    return member != null ? member : require(identity.memberId(), identity.groupInstanceId());
  }

  public final void add(M member) {
    byId.put(member.getId(), member);
    if (member.getInstanceId() != null) {
      byInstanceId.put(member.getInstanceId(), member);
    }
  }

  public final void remove(M member) {
    byId.remove(member.getId());
    byInstanceId.remove(member.getInstanceId());
  }
}
