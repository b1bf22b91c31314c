package io.towline.broker.forward;

import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.metadata.log.RecordFraming;
import io.towline.protocol.Api;
import io.towline.protocol.Request;
import io.towline.protocol.Uuid;
import io.towline.protocol.control.ControlRecord;
import io.towline.protocol.control.ControlRecords;
import io.towline.protocol.control.KRaftVersionRecord;
import io.towline.protocol.control.VotersRecord;
import io.towline.protocol.message.admin.AlterClientQuotasRequest;
import io.towline.protocol.message.admin.AlterConfigsRequest;
import io.towline.protocol.message.admin.AlterUserScramCredentialsRequest;
import io.towline.protocol.message.admin.AlteredResource;
import io.towline.protocol.message.admin.CreateAclsRequest;
import io.towline.protocol.message.admin.CreateDelegationTokenRequest;
import io.towline.protocol.message.admin.DeleteAclsRequest;
import io.towline.protocol.message.admin.ExpireDelegationTokenRequest;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.admin.RenewDelegationTokenRequest;
import io.towline.protocol.message.admin.UpdateFeaturesRequest;
import io.towline.protocol.message.cluster.UnregisterBrokerRequest;
import io.towline.protocol.message.cluster.UnregisterControllerRequest;
import io.towline.protocol.message.quorum.AddRaftVoterRequest;
import io.towline.protocol.message.quorum.RemoveRaftVoterRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.CreatePartitionsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.protocol.metadata.AccessControlEntryRecord;
import io.towline.protocol.metadata.ClientQuotaRecord;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.DelegationTokenRecord;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.PartitionChangeRecord;
import io.towline.protocol.metadata.PartitionRecord;
import io.towline.protocol.metadata.RemoveAccessControlEntryRecord;
import io.towline.protocol.metadata.RemoveDelegationTokenRecord;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.protocol.metadata.RemoveUserScramCredentialRecord;
import io.towline.protocol.metadata.TopicRecord;
import io.towline.protocol.metadata.UnregisterBrokerRecord;
import io.towline.protocol.metadata.UnregisterControllerRecord;
import io.towline.protocol.metadata.UserScramCredentialRecord;
import io.towline.protocol.record.RecordBatch;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The records that one request could write. It may include more than the request does write, which
 * costs a resend; it must never include fewer.
 */
final class WriteSet {
  private enum Kind {
    TOPIC,
    NEW_PARTITION,
    REPLICAS,
    LEADER,
    CONFIG,
    ACL,
    ACL_REMOVAL,
    QUOTA,
    CREDENTIAL,
    TOKEN,
    FEATURE,
    BROKER_REMOVAL,
    CONTROLLER_REMOVAL,
    VOTERS
  }

  /** One resource, or with an empty {@code subject} every resource of {@code kind}. */
  private record Key(Kind kind, List<Object> subject) {}

  private final Set<Key> keys = new HashSet<>();
  private final MetadataImage image;

  /** Creates the set for the records that follow {@code image}. */
  WriteSet(Request<?> change, MetadataImage image) {
    this.image = image;
    switch (change) {
      case CreateTopicsRequest request ->
          request.topics().forEach(topic -> addKey(Kind.TOPIC, topic.name()));
      case DeleteTopicsRequest request -> request.listReferences().forEach(this::addDeletion);
      case CreatePartitionsRequest request ->
          request.topics().forEach(topic -> addKey(Kind.NEW_PARTITION, addTopic(topic.name())));
      case AlterPartitionReassignmentsRequest request ->
          request.topics().forEach(this::addReassignments);
      case ElectLeadersRequest request -> addElections(request.topicPartitions());
      case AlterConfigsRequest request -> request.resources().forEach(this::addConfig);
      case IncrementalAlterConfigsRequest request -> request.resources().forEach(this::addConfig);
      case CreateAclsRequest request ->
          request.creations().forEach(acl -> addKey(Kind.ACL, acl.principal(), acl.resourceName()));
      case DeleteAclsRequest _ -> addKey(Kind.ACL_REMOVAL);
      case AlterClientQuotasRequest _ -> addKey(Kind.QUOTA);
      case AlterUserScramCredentialsRequest request ->
          request.listUserNames().forEach(name -> addKey(Kind.CREDENTIAL, name));
      case CreateDelegationTokenRequest _,
          RenewDelegationTokenRequest _,
          ExpireDelegationTokenRequest _ ->
          addKey(Kind.TOKEN);
      case UpdateFeaturesRequest _ -> addKey(Kind.FEATURE);
      case UnregisterBrokerRequest request -> addKey(Kind.BROKER_REMOVAL, request.brokerId());
      case UnregisterControllerRequest request ->
          addKey(Kind.CONTROLLER_REMOVAL, request.controllerId());
      case AddRaftVoterRequest _, RemoveRaftVoterRequest _ -> addKey(Kind.VOTERS);
      default ->
          throw new IllegalArgumentException(
              "No write set is defined for " + Api.forRequest(change).key());
    }
  }

  /** Returns whether the request could have written a record of {@code batch}. */
  boolean intersects(RecordBatch batch) {
    return batch.isControl()
        ? ControlRecords.readBatch(batch).stream().anyMatch(this::containsControlRecord)
        : RecordFraming.readBatches(batch.toBuffer()).stream().anyMatch(this::containsRecord);
  }

  private boolean containsControlRecord(ControlRecord record) {
    return (record instanceof VotersRecord && hasKey(Kind.VOTERS))
        || (record instanceof KRaftVersionRecord && hasKey(Kind.FEATURE));
  }

  private boolean containsRecord(MetadataRecord committed) {
    return switch (committed) {
      case TopicRecord record -> hasKey(Kind.TOPIC, record.name());
      case RemoveTopicRecord record -> hasKey(Kind.TOPIC, record.topicId());
      case PartitionRecord record -> hasKey(Kind.NEW_PARTITION, record.topicId());
      case PartitionChangeRecord record -> containsPartitionChange(record);
      case ConfigRecord record -> hasKey(Kind.CONFIG, record.resourceType(), record.resourceName());
      case AccessControlEntryRecord record ->
          hasKey(Kind.ACL, record.principal(), record.resourceName());
      case RemoveAccessControlEntryRecord _ -> hasKey(Kind.ACL_REMOVAL);
      case ClientQuotaRecord _ -> hasKey(Kind.QUOTA);
      case UserScramCredentialRecord record -> hasKey(Kind.CREDENTIAL, record.name());
      case RemoveUserScramCredentialRecord record -> hasKey(Kind.CREDENTIAL, record.name());
      case DelegationTokenRecord _, RemoveDelegationTokenRecord _ -> hasKey(Kind.TOKEN);
      case FeatureLevelRecord _ -> hasKey(Kind.FEATURE);
      case UnregisterBrokerRecord record -> hasKey(Kind.BROKER_REMOVAL, record.brokerId());
      case UnregisterControllerRecord record ->
          hasKey(Kind.CONTROLLER_REMOVAL, record.controllerId());
      default -> false;
    };
  }

  private boolean containsPartitionChange(PartitionChangeRecord record) {
    boolean changesReplicas =
        record.replicas() != null
            || record.addingReplicas() != null
            || record.removingReplicas() != null;
    boolean changesLeader = record.leader() != PartitionChangeRecord.NO_LEADER_CHANGE;
    return (changesReplicas && hasKey(Kind.REPLICAS, record.topicId(), record.partitionId()))
        || (changesLeader
            && (hasKey(Kind.LEADER)
                || hasKey(Kind.LEADER, record.topicId(), record.partitionId())));
  }

  private void addDeletion(DeleteTopicsRequest.Topic topic) {
    addKey(Kind.TOPIC, topic.topicId());
    if (topic.name() != null) {
      addTopic(topic.name());
    }
  }

  private void addReassignments(AlterPartitionReassignmentsRequest.Topic topic) {
    Uuid topicId = addTopic(topic.name());
    topic
        .partitions()
        .forEach(partition -> addKey(Kind.REPLICAS, topicId, partition.partitionIndex()));
  }

  private void addElections(@Nullable List<ElectLeadersRequest.Topic> topics) {
    if (topics == null) {
      addKey(Kind.LEADER);
      return;
    }
    for (ElectLeadersRequest.Topic topic : topics) {
      Uuid topicId = addTopic(topic.topic());
      for (int index : topic.partitions()) {
        addKey(Kind.LEADER, topicId, index);
      }
    }
  }

  private void addConfig(AlteredResource resource) {
    addKey(Kind.CONFIG, resource.resourceType(), resource.resourceName());
    if (resource.resourceType() == ConfigResource.TOPIC) {
      addTopic(resource.resourceName());
    }
  }

  /**
   * Returns the id of topic {@code name}, or zero. Its creation and deletion join the set, because
   * the name means another topic after either.
   */
  private Uuid addTopic(String name) {
    Topic topic = image.getTopic(name);
    Uuid topicId = topic == null ? Uuid.ZERO : topic.id();
    addKey(Kind.TOPIC, name);
    addKey(Kind.TOPIC, topicId);
    return topicId;
  }

  private void addKey(Kind kind, Object... subject) {
    keys.add(new Key(kind, List.of(subject)));
  }

  private boolean hasKey(Kind kind, Object... subject) {
    return keys.contains(new Key(kind, List.of(subject)));
  }
}
