package io.towline.coordinator.classic;

import io.towline.coordinator.shard.MemberIndex;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.group.JoinGroupResponse;
import io.towline.protocol.message.group.SyncGroupRequest;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The members of a classic group, in order of joining, and what they have in common. */
final class ClassicMembers extends MemberIndex<ClassicMember> {
  ClassicMembers(String groupId) {
    super(groupId, new LinkedHashMap<>());
  }

  /** Returns a copy, which stays valid while members are removed. */
  List<ClassicMember> list() {
    return List.copyOf(getAll());
  }

  boolean areAllJoining() {
    return getAll().stream().allMatch(ClassicMember::isJoining);
  }

  /** Removes {@code member} and answers its waiting requests with {@code error}. */
  void remove(ClassicMember member, ErrorCode error) {
    remove(member);
    member.failRequests(error);
    member.sessionTimer.cancel();
  }

  /** Returns by how many bytes {@link #setAssignments} would grow the members at most. */
  long estimateAddedBytes(SyncGroupRequest request) {
    return request.assignments().stream().mapToLong(entry -> entry.assignment().length).sum()
        - getAll().stream().mapToLong(member -> member.assignment.length).sum();
  }

  /** Gives each member its assignment in the leader's {@code request}, or an empty one. */
  void setAssignments(SyncGroupRequest request) {
    var assignments = new HashMap<String, byte[]>();
    request.assignments().forEach(entry -> assignments.put(entry.memberId(), entry.assignment()));
    for (ClassicMember member : getAll()) {
      member.assignment = assignments.getOrDefault(member.id, ClassicMember.NO_BYTES);
    }
  }

  /** Returns the topics of all members, or nothing if a subscription is not a consumer's. */
  Optional<Set<String>> findSubscribedTopics(String protocolType, @Nullable String protocolName) {
    var topics = new HashSet<String>();
    for (ClassicMember member : getAll()) {
      Optional<Set<String>> subscribed = member.findSubscribedTopics(protocolType, protocolName);
      if (subscribed.isEmpty()) {
        return Optional.empty();
      }
      topics.addAll(subscribed.get());
    }
    return Optional.of(topics);
  }

  /** Returns the subscriptions from which the leader computes the assignments. */
  List<JoinGroupResponse.Member> listSubscriptions(@Nullable String protocolName) {
    return getAll().stream()
        .map(member ->
            new JoinGroupResponse.Member(
                member.id, member.instanceId, member.getSubscription(protocolName)))
        .toList();
  }

  int getRebalanceTimeoutMs() {
    return getAll().stream().mapToInt(ClassicMember::getRebalanceTimeoutMs).max().orElse(0);
  }

  /** Returns whether every member but {@code joining} supports {@code protocolName}. */
  boolean isSupported(String protocolName, @Nullable ClassicMember joining) {
    return getAll().stream()
        .allMatch(member -> member == joining || member.getProtocolNames().contains(protocolName));
  }

  /**
   * Like {@link #isSupported}, but ignores the members whose protocols a rebalance would reveal.
   */
  boolean mayBeSupported(String protocolName, @Nullable ClassicMember joining) {
    return getAll().stream()
        .filter(member -> member != joining && member.hasAllProtocols)
        .allMatch(member -> member.getProtocolNames().contains(protocolName));
  }

  /** Returns the instance ids of the static members but {@code joining}. */
  List<String> listInstanceIds(@Nullable ClassicMember joining) {
    return getAll().stream()
        .filter(member -> member != joining)
        .flatMap(member -> Stream.ofNullable(member.instanceId))
        .toList();
  }

  /** Returns the protocol that most members prefer among those that all support. */
  String selectProtocol() {
    var votes = new LinkedHashMap<String, Integer>();
    list().getFirst().getProtocolNames().stream()
        .filter(name -> isSupported(name, null))
        .forEach(name -> votes.put(name, 0));
    for (ClassicMember member : getAll()) {
      member.getProtocolNames().stream()
          .filter(votes::containsKey)
          .findFirst()
          .ifPresent(name -> votes.merge(name, 1, Integer::sum));
    }
    return Collections.max(votes.entrySet(), Map.Entry.comparingByValue()).getKey();
  }
}
