package io.towline.coordinator.classic;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The members of a classic group, in order of joining, and what they have in common. */
final class ClassicMembers {
  private final Map<String, ClassicMember> byId = new LinkedHashMap<>();
  private final Map<String, ClassicMember> byInstanceId = new HashMap<>();

  List<ClassicMember> list() {
    return List.copyOf(byId.values());
  }

  int getCount() {
    return byId.size();
  }

  boolean areAllJoining() {

    return byId.values().stream().allMatch(ClassicMember::isJoining);
  }

  @Nullable ClassicMember find(String memberId, @Nullable String instanceId) {
    return instanceId == null ? byId.get(memberId) : byInstanceId.get(instanceId);
  }

  @Nullable ClassicMember findStatic(@Nullable String instanceId) {
    return instanceId == null ? null : byInstanceId.get(instanceId);
  }

  /** Returns the member, and throws if it is unknown or a newer one has its instance id. */
  ClassicMember require(String memberId, @Nullable String instanceId) {
    ClassicMember member = find(memberId, instanceId);
    if (member == null) {
      throw new ApiException(ErrorCode.UNKNOWN_MEMBER_ID);
    }
    if (!member.id.equals(memberId)) {
      throw new ApiException(ErrorCode.FENCED_INSTANCE_ID);
    }
    return member;
  }

  void add(ClassicMember member) {
    byId.put(member.id, member);
    if (member.instanceId != null) {
      byInstanceId.put(member.instanceId, member);
    }
  }

  /** Removes {@code member} and answers its waiting requests with {@code error}. */
  void remove(ClassicMember member, ErrorCode error) {
    byId.remove(member.id);
    byInstanceId.remove(member.instanceId);
    member.failRequests(error);
    member.sessionTimer.cancel();
  }

  int getRebalanceTimeoutMs() {
    return byId.values().stream().mapToInt(ClassicMember::getRebalanceTimeoutMs).max().orElse(0);
  }

  /** Returns whether every member but {@code joining} supports {@code protocolName}. */
  boolean isSupported(String protocolName, @Nullable ClassicMember joining) {
    return byId.values().stream()
        .allMatch(member -> member == joining || member.getProtocolNames().contains(protocolName));
  }

  /** Returns the protocol that most members prefer among those that all support. */
  String selectProtocol() {
    var votes = new LinkedHashMap<String, Integer>();
    list().getFirst().getProtocolNames().stream()
        .filter(name -> isSupported(name, null))
        .forEach(name -> votes.put(name, 0));
    for (ClassicMember member : byId.values()) {
      member.getProtocolNames().stream()
          .filter(votes::containsKey)
          .findFirst()
          .ifPresent(name -> votes.merge(name, 1, Integer::sum));
    }
    return Collections.max(votes.entrySet(), Map.Entry.comparingByValue()).getKey();
  }
}
