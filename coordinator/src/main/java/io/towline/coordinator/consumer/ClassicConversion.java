package io.towline.coordinator.consumer;

import io.towline.coordinator.record.ClassicGroupValue;
import io.towline.coordinator.record.ConsumerProtocol;
import io.towline.coordinator.record.MemberValue;
import io.towline.protocol.message.group.JoinGroupRequest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns a KIP-848 group that has only classic members into a classic one, so that their own
 * assignor applies.
 */
public final class ClassicConversion {
  /** The record has only one protocol of each member, and {@code protocolsByMemberId} all. */
  public record Result(
      ClassicGroupValue value, Map<String, List<JoinGroupRequest.Protocol>> protocolsByMemberId) {}

  private ClassicConversion() {}

  /**
   * Deletes {@code group} and returns its classic form. Returns null, and changes nothing, unless
   * all members have one generation and a common protocol.
   */
  public static @Nullable Result convertGroup(ConsumerGroup group) {
    if (!group.hasUncheckedChange || group.isEmpty() || group.isAssigning()) {
      return null;
    }
    group.hasUncheckedChange = false;
    List<ConsumerMember> members = List.copyOf(group.members.getAll());
    int generation = group.getTargetEpoch();
    // A member of an older generation may be down, and a classic rebalance would wait for it.
    if (!members.stream()
        .allMatch(member -> member.isClassic() && member.assignment.getEpoch() == generation)) {
      return null;
    }
    for (JoinGroupRequest.Protocol protocol : getClassic(members.getFirst()).protocols()) {
      if (members.stream()
          .allMatch(member -> findSubscription(member, protocol.name()).isPresent())) {
        var value =
            new ClassicGroupValue(
                ConsumerProtocol.TYPE,
                generation,
                protocol.name(),
                null,
                group.context.getWallClockMs(),
                members.stream()
                    .map(member -> convertMember(group, member, protocol.name()))
                    .toList());
        group.deleteWithMembers();
        return new Result(
            value,
            members.stream()
                .collect(
                    Collectors.toMap(
                        member -> member.id, member -> getClassic(member).protocols())));
      }
    }
    return null;
  }

  private static ClassicGroupValue.Member convertMember(
      ConsumerGroup group, ConsumerMember member, String protocolName) {
    MemberValue description = member.description;
    return new ClassicGroupValue.Member(
        member.id,
        description.instanceId(),
        description.clientId(),
        description.clientHost(),
        description.rebalanceTimeoutMs(),
        getClassic(member).sessionTimeoutMs(),
        findSubscription(member, protocolName).orElseThrow(),
        ClassicAdapter.encodeAssignment(group, member));
  }

  private static Optional<byte[]> findSubscription(ConsumerMember member, String protocolName) {
    return getClassic(member).protocols().stream()
        .filter(protocol -> protocol.name().equals(protocolName))
        .findFirst()
        .map(JoinGroupRequest.Protocol::metadata);
  }

  private static MemberValue.Classic getClassic(ConsumerMember member) {
    return Objects.requireNonNull(member.description.classic());
  }
}
