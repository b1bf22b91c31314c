package io.towline.coordinator.streams;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.message.streams.StreamsGroupHeartbeatResponse;
import io.towline.protocol.message.streams.TaskAssignment;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Which instance serves which partitions, for the interactive queries of one group. */
final class EndpointDirectory {
  private int epoch;
  private @Nullable List<StreamsGroupHeartbeatResponse.EndpointPartitions> entries;

  /**
   * The epoch is not stored, so each coordinator starts at one that members are unlikely to have.
   */
  EndpointDirectory(int leaderEpoch) {
    epoch = (leaderEpoch + 1) << 16;
  }

  int getEpoch() {
    return epoch;
  }

  void recordChange(StreamsMember member) {
    if (member.description.userEndpoint() != null) {
      invalidate();
    }
  }

  void invalidate() {
    epoch++;
    entries = null;
  }

  List<StreamsGroupHeartbeatResponse.EndpointPartitions> listEntries(
      Collection<StreamsMember> members, ResolvedTopology topology) {
    if (entries == null) {
      entries =
          members.stream()
              .filter(member -> member.description.userEndpoint() != null)
              .map(member -> {
                TaskAssignment tasks = StreamsTask.groupByRole(member.tasks.assigned);
                return new StreamsGroupHeartbeatResponse.EndpointPartitions(
                    requireNonNull(member.description.userEndpoint()),
                    topology.listPartitions(tasks.activeTasks()),
                    topology.listPartitions(
                        Stream.concat(tasks.standbyTasks().stream(), tasks.warmupTasks().stream())
                            .toList()));
              })
              .toList();
    }
    return entries;
  }
}
