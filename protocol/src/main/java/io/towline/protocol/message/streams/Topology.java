package io.towline.protocol.message.streams;

import io.towline.protocol.Schema;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** The topics of an application, in a heartbeat and in the group's record. */
@Schema(flexibleSince = 0)
public record Topology(int epoch, List<Subtopology> subtopologies) {
  /** Returns the names of the source, repartition and changelog topics. */
  public SortedSet<String> listTopicNames() {
    var names = new TreeSet<String>();
    for (Subtopology part : subtopologies) {
      names.addAll(part.sourceTopics);
      names.addAll(part.repartitionSinkTopics);
      part.repartitionSourceTopics.forEach(topic -> names.add(topic.name()));
      part.stateChangelogTopics.forEach(topic -> names.add(topic.name()));
    }
    return names;
  }

  public record Subtopology(
      String subtopologyId,
      List<String> sourceTopics,
      List<String> sourceTopicRegex,
      List<InternalTopic> stateChangelogTopics,
      List<String> repartitionSinkTopics,
      List<InternalTopic> repartitionSourceTopics,
      List<CopartitionGroup> copartitionGroups) {}

  /** Indexes of a subtopology's sources that must have equal partition counts. */
  public record CopartitionGroup(
      List<Short> sourceTopics,
      List<Short> sourceTopicRegex,
      List<Short> repartitionSourceTopics) {}
}
