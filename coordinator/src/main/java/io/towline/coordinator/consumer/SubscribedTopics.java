package io.towline.coordinator.consumer;

import io.towline.coordinator.shard.Assignor;
import io.towline.coordinator.shard.GroupSettings;
import io.towline.coordinator.shard.MemberIndex;
import io.towline.coordinator.shard.MetadataHash;
import io.towline.coordinator.shard.ShardContext;
import io.towline.metadata.PartitionKey;
import io.towline.metadata.Topic;
import io.towline.protocol.Uuid;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The topics that the members of one KIP-848 group subscribe to, and their division among them. */
final class SubscribedTopics {
  private final ShardContext context;
  private final MemberIndex<ConsumerMember> members;
  private final RegexSubscriptions regexes;

  /** The topic names, or null if they must be collected again. */
  private @Nullable SortedSet<String> names;

  SubscribedTopics(
      ShardContext context, MemberIndex<ConsumerMember> members, RegexSubscriptions regexes) {
    this.context = context;
    this.members = members;
    this.regexes = regexes;
  }

  /** Discards what was derived from the previous members and subscriptions. */
  void invalidate() {
    names = null;
  }

  void deleteUnusedRegexes() {
    regexes.retain(
        members.getAll().stream().map(ConsumerMember::getRegex).collect(Collectors.toSet()));
  }

  /**
   * Removes the topics that {@code member} has left from its target, and returns whether it had
   * any.
   */
  boolean removeUnsubscribed(ConsumerMember member) {
    if (member.target.isEmpty()) {
      return false;
    }
    Set<Uuid> topicIds =
        streamTopics(member)
            .map(context.getMetadata()::getTopic)
            .filter(Objects::nonNull)
            .map(Topic::id)
            .collect(Collectors.toSet());
    return member.target.removeIf(partition -> !topicIds.contains(partition.topicId()));
  }

  /**
   * Sets the target of every member, and passes those whose target has changed. At the memory
   * limit, it throws and changes none.
   */
  void assignTargets(Consumer<ConsumerMember> changeListener) {
    // Static members sort by instance id, so that a restart leaves their ranges as they are.
    List<ConsumerMember> ordered =
        members.getAll().stream()
            .sorted(
                Comparator.comparing(member ->
                    Objects.requireNonNullElse(member.description.instanceId(), member.id)))
            .toList();
    List<SortedSet<PartitionKey>> targets =
        TargetAssignments.computeTargets(
            selectAssignor(),
            findSubscribers(ordered),
            ordered.stream().map(member -> member.target).toList());
    for (int index = 0; index < ordered.size(); index++) {
      ConsumerMember member = ordered.get(index);
      if (!member.target.equals(targets.get(index))) {
        member.target = targets.get(index);
        changeListener.accept(member);
      }
    }
  }

  /**
   * Visits the topics of each pattern once, whatever the number of its members. Topics with equal
   * subscribers share one set.
   */
  private List<TargetAssignments.Subscribers> findSubscribers(List<ConsumerMember> ordered) {
    var indexesByName = new HashMap<String, IntList>();
    var indexesByRegex = new HashMap<String, BitSet>();
    for (int index = 0; index < ordered.size(); index++) {
      ConsumerMember member = ordered.get(index);
      for (String name : member.description.subscribedTopicNames()) {
        indexesByName.computeIfAbsent(name, _ -> new IntArrayList(1)).add(index);
      }
      indexesByRegex.computeIfAbsent(member.getRegex(), _ -> new BitSet()).set(index);
    }
    var regexIndexesByName = new HashMap<String, List<BitSet>>();
    indexesByRegex.forEach((regex, indexes) -> {
      for (String name : regexes.getTopics(regex)) {
        regexIndexesByName.computeIfAbsent(name, _ -> new ArrayList<>(1)).add(indexes);
      }
    });
    var distinctSets = new HashMap<BitSet, BitSet>();
    var topics = new ArrayList<TargetAssignments.Subscribers>();
    for (String name : getNames()) {
      Topic topic = context.getMetadata().getTopic(name);
      var indexes = new BitSet();
      indexesByName.getOrDefault(name, IntList.of()).intStream().forEach(indexes::set);
      regexIndexesByName.getOrDefault(name, List.of()).forEach(indexes::or);
      if (topic != null && !indexes.isEmpty()) {
        BitSet shared =
            distinctSets.computeIfAbsent(
                indexes,
                added -> {
                  context.getMemory().reserveGrowth(added.size() / Byte.SIZE);
                  return added;
                });
        topics.add(new TargetAssignments.Subscribers(topic.id(), topic.partitionCount(), shared));
      }
    }
    return topics;
  }

  /** Returns the assignor that most members ask for, and otherwise the broker's first. */
  Assignor selectAssignor() {
    return Collections.max(
        context.getConfig().get(GroupSettings.ASSIGNORS),
        Comparator.comparingLong(assignor ->
            members.getAll().stream()
                .filter(member -> assignor.getName().equals(member.description.serverAssignor()))
                .count()));
  }

  long countPartitions() {
    return getNames().stream()
        .map(context.getMetadata()::getTopic)
        .filter(Objects::nonNull)
        .mapToLong(Topic::partitionCount)
        .sum();
  }

  long computeMetadataHash() {
    long hash = 0;
    for (String name : getNames()) {
      Topic topic = context.getMetadata().getTopic(name);
      if (topic != null) {
        hash = MetadataHash.addTopic(hash, topic.id(), topic.partitionCount());
      }
    }
    return hash;
  }

  SortedSet<String> getNames() {
    if (names == null) {
      names =
          Stream.concat(
                  members.getAll().stream()
                      .map(member -> member.description.subscribedTopicNames()),
                  members.getAll().stream()
                      .map(ConsumerMember::getRegex)
                      .distinct()
                      .map(regexes::getTopics))
              .flatMap(List::stream)
              .collect(Collectors.toCollection(TreeSet::new));
    }
    return names;
  }

  private Stream<String> streamTopics(ConsumerMember member) {
    return Stream.concat(
        member.description.subscribedTopicNames().stream(),
        regexes.getTopics(member.getRegex()).stream());
  }
}
