package io.towline.controller.partition;

import io.towline.controller.election.PartitionEvent;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Lookups;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.Broker;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.Topic;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.cluster.AssignReplicasToDirsRequest;
import io.towline.protocol.message.cluster.AssignReplicasToDirsResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records the log directory in which a broker keeps each replica. */
public final class AssignReplicasToDirsHandler
    implements RequestHandler<AssignReplicasToDirsRequest, AssignReplicasToDirsResponse> {
  private final ElectionRules rules;

  public AssignReplicasToDirsHandler(ElectionRules rules) {
    this.rules = rules;
  }

  @Override
  public Class<AssignReplicasToDirsRequest> getRequestType() {
    return AssignReplicasToDirsRequest.class;
  }

  @Override
  public Priority getPriority(AssignReplicasToDirsRequest request) {
    return Priority.forRecordCount(
        request.directories().stream()
            .flatMap(directory -> directory.topics().stream())
            .mapToLong(topic -> topic.partitions().size())
            .sum());
  }

  @Override
  public AssignReplicasToDirsResponse handle(
      AssignReplicasToDirsRequest request, RequestContext context, ChangeSet changes) {
    context.requireClusterAccess(AclOperation.CLUSTER_ACTION);
    Lookups.requireSupport(
        changes.getImage(), MetadataVersion::supportsDirectoryAssignment, "directory assignment");
    Broker broker =
        Lookups.requireBroker(changes.getImage(), request.brokerId(), request.brokerEpoch());
    changes.allowSplit();
    var directories = new ArrayList<AssignReplicasToDirsResponse.Directory>();
    for (AssignReplicasToDirsRequest.Directory directory : request.directories()) {
      var topics = new ArrayList<AssignReplicasToDirsResponse.Topic>();
      for (AssignReplicasToDirsRequest.Topic topic : directory.topics()) {
        var results = new ArrayList<AssignReplicasToDirsResponse.Partition>();
        for (AssignReplicasToDirsRequest.Partition partition : topic.partitions()) {
          ErrorCode error =
              assignReplica(
                  changes, broker, directory.id(), topic.topicId(), partition.partitionIndex());
          results.add(
              new AssignReplicasToDirsResponse.Partition(partition.partitionIndex(), error.code()));
        }
        topics.add(new AssignReplicasToDirsResponse.Topic(topic.topicId(), results));
      }
      directories.add(new AssignReplicasToDirsResponse.Directory(directory.id(), topics));
    }
    return new AssignReplicasToDirsResponse(0, ErrorCode.NONE.code(), directories);
  }

  @Override
  public AssignReplicasToDirsResponse createErrorResponse(
      AssignReplicasToDirsRequest request, ErrorCode error, @Nullable String message) {
    return new AssignReplicasToDirsResponse(0, error.code(), List.of());
  }

  private ErrorCode assignReplica(
      ChangeSet changes, Broker broker, Uuid directoryId, Uuid topicId, int index) {
    Topic topic = changes.getImage().getTopic(topicId);
    if (topic == null) {
      return ErrorCode.UNKNOWN_TOPIC_ID;
    }
    Partition partition = topic.getPartition(index);
    if (partition == null) {
      return ErrorCode.UNKNOWN_TOPIC_OR_PARTITION;
    }
    if (!partition.hasReplica(broker.id())) {
      return ErrorCode.NOT_LEADER_OR_FOLLOWER;
    }
    var entry = new PartitionEntry(topic, index, partition);
    PartitionWriter.applyEvent(
        rules, changes, entry, new PartitionEvent.AssignDirectory(broker.id(), directoryId));
    return ErrorCode.NONE;
  }
}
