package io.towline.systemtests.differential;

import static io.towline.systemtests.differential.RequestChoices.CHOSEN_ID_HIGH;

import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.DirectoryIds;
import io.towline.metadata.Partition;
import io.towline.metadata.feature.Feature;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.BrokerCondition;
import io.towline.protocol.message.cluster.AllocateProducerIdsRequest;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.cluster.AssignReplicasToDirsRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerRegistrationRequest;
import io.towline.protocol.message.cluster.ControllerRegistrationRequest;
import io.towline.protocol.message.cluster.UnregisterBrokerRequest;
import io.towline.protocol.message.cluster.UnregisterControllerRequest;
import io.towline.protocol.metadata.RegisteredEndpoint;
import io.towline.protocol.metadata.SupportedFeature;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Generates what brokers and controllers send. */
final class BrokerRequests {
  private static final int SPARE_BROKER_ID = 106;

  private BrokerRequests() {}

  static Call register(RequestChoices choices) {
    // Towline releases a lease at the end of a shutdown, and stock does not: a documented
    // difference.
    int brokerId =
        choices.pickMostly(
            RequestChoices.FIRST_BROKER_ID + choices.random.nextInt(RequestChoices.BROKER_COUNT),
            SPARE_BROKER_ID);
    Broker previous = choices.image.getBroker(brokerId);
    boolean isSameProcess =
        previous != null
            && ((choices.isOneIn(5) && !previous.isInControlledShutdown())
                || choices.controller.hasShutDown(brokerId))
            // Only stock ends a shutdown's wait when its broker repeats the registration.
            && (previous.isFenced() || !previous.isInControlledShutdown());
    List<SupportedFeature> features = new ArrayList<>();
    for (SupportedFeature range : Feature.getSupportedRanges()) {
      if (!choices.isOneIn(60)) {
        features.add(
            new SupportedFeature(
                range.name(),
                range.minSupportedVersion(),
                (short) (range.maxSupportedVersion() - (choices.isOneIn(60) ? 1 : 0))));
      }
    }
    List<Uuid> directories =
        IntStream.range(0, 1 + brokerId % 3)
            .mapToObj(index -> RequestChoices.getDirectory(brokerId, index))
            .toList();
    return choices.callDirectly(
        new BrokerRegistrationRequest(
            brokerId,
            choices.isOneIn(40) ? "other" : choices.controller.getClusterId(),
            isSameProcess
                ? previous.incarnationId()
                : new Uuid(CHOSEN_ID_HIGH, choices.random.nextInt(1 << 30)),
            List.of(new RegisteredEndpoint("BROKER", "broker.invalid", brokerId, (short) 0)),
            features,
            choices.pick(null, "east", "west"),
            choices.isOneIn(60),
            choices.pickMostly(
                directories,
                List.of(),
                List.of(DirectoryIds.LOST),
                List.of(RequestChoices.getDirectory(101, 0)),
                Collections.nCopies(2, directories.getFirst())),
            choices.pick(-1L, choices.pickEpoch(brokerId))));
  }

  static Call sendHeartbeat(RequestChoices choices) {
    int brokerId = choices.pickBrokerId();
    Broker broker = choices.image.getBroker(brokerId);
    boolean isShuttingDown = broker != null && broker.isInControlledShutdown();
    return choices.callDirectly(
        new BrokerHeartbeatRequest(
            brokerId,
            choices.pickEpoch(brokerId),
            choices.pickMostly(choices.image.endOffset() - 1, -1L),
            choices.isOneIn(4),
            isShuttingDown || choices.isOneIn(25),
            choices.isOneIn(30)
                ? List.of(RequestChoices.getDirectory(brokerId, choices.pick(1, 2)))
                : List.of(),
            choices.pickMostly(
                choices.pick(null, List.<Uuid>of()), List.of(choices.pickDirectory(brokerId)))));
  }

  /** Returns a heartbeat that reports the end of the log and asks for no new state. */
  static Call reportProgress(RequestChoices choices, int brokerId) {
    Broker broker = choices.image.getBroker(brokerId);
    return choices.callDirectly(
        new BrokerHeartbeatRequest(
            brokerId,
            broker.epoch(),
            choices.image.endOffset() - 1,
            broker.isFenced(),
            broker.isInControlledShutdown(),
            // Stock gets one such heartbeat after it has replaced a Towline leader.
            BrokerCondition.SLOW_DISK.appendTo(List.of()),
            null));
  }

  static Call alterPartition(RequestChoices choices) {
    String topicName = choices.pickTopicName();
    int index = choices.pickPartitionIndex(topicName);
    Uuid topicId = choices.getTopicId(topicName);
    Partition partition = choices.image.getPartition(topicId, index);
    int senderId =
        partition == null || choices.isOneIn(20) ? choices.pickBrokerId() : partition.leader();
    int[] isr =
        partition == null || choices.isOneIn(15)
            ? choices.pickReplicas(2)
            : IntStream.of(partition.replicas())
                .filter(id -> id == senderId || !choices.isOneIn(3))
                .toArray();
    // Towline also waits for a lagging kept replica before it completes: a documented difference.
    if (partition != null
        && partition.isReassigning()
        && BrokerIds.containsAll(isr, partition.addingReplicas())) {
      isr = partition.replicas();
    }
    var proposal =
        new AlterPartitionRequest.Partition(
            index,
            (partition == null ? 0 : partition.leaderEpoch()) + choices.pickMostly(0, -1, 1),
            isr,
            IntStream.of(isr)
                .mapToObj(id ->
                    new AlterPartitionRequest.BrokerState(
                        id, choices.pickMostly(choices.pickEpoch(id), -1L)))
                .toList(),
            choices.pickMostly(Partition.RECOVERED, Partition.RECOVERING),
            (partition == null ? 0 : partition.partitionEpoch()) + choices.pickMostly(0, -1, 1));
    return choices.callDirectly(
        new AlterPartitionRequest(
            senderId,
            choices.pickEpoch(senderId),
            List.of(new AlterPartitionRequest.Topic(topicId, List.of(proposal)))));
  }

  static Call assignDirectories(RequestChoices choices) {
    int brokerId = choices.pickBrokerId();
    String topicName = choices.pickTopicName();
    var topic =
        new AssignReplicasToDirsRequest.Topic(
            choices.getTopicId(topicName),
            List.of(
                new AssignReplicasToDirsRequest.Partition(choices.pickPartitionIndex(topicName))));
    Uuid directory =
        choices.pickMostly(
            RequestChoices.getDirectory(brokerId, choices.random.nextInt(1 + brokerId % 3)),
            DirectoryIds.LOST,
            choices.pickDirectory(brokerId));
    Broker broker = choices.image.getBroker(brokerId);
    Partition partition =
        choices.image.getPartition(topic.topicId(), topic.partitions().getFirst().partitionIndex());
    // Stock writes two records for this and Towline one: a documented difference.
    if (broker != null
        && !broker.isDirectoryOnline(directory)
        && partition != null
        && partition.isInIsr(brokerId)) {
      directory = partition.getDirectory(brokerId);
    }
    return choices.callDirectly(
        new AssignReplicasToDirsRequest(
            brokerId,
            choices.pickEpoch(brokerId),
            List.of(new AssignReplicasToDirsRequest.Directory(directory, List.of(topic)))));
  }

  static Call allocateProducerIds(RequestChoices choices) {
    int brokerId = choices.pickBrokerId();
    return choices.callDirectly(
        new AllocateProducerIdsRequest(brokerId, choices.pickEpoch(brokerId)));
  }

  static Call changeMembership(RequestChoices choices) {
    List<SupportedFeature> features = Feature.getSupportedRanges();
    return switch (choices.random.nextInt(4)) {
      case 0 ->
          choices.callDirectly(
              new ControllerRegistrationRequest(
                  2,
                  new Uuid(CHOSEN_ID_HIGH, 2),
                  false,
                  List.of(new RegisteredEndpoint("CONTROLLER", "controller.invalid", 1, (short) 0)),
                  features));
      case 1 -> unregisterController(choices);
      default -> unregisterBroker(choices);
    };
  }

  private static Call unregisterController(RequestChoices choices) {
    MetadataVersion version = choices.image.metadataVersion();
    int controllerId = choices.pick(1, 2, 3);
    // At these versions only Towline unregisters a non-voter: see ControllerUnregistrationTest.
    boolean isLeaderOnly =
        version.supportsControllerRegistration() && !version.supportsControllerUnregistration();
    return choices.callAsClient(new UnregisterControllerRequest(isLeaderOnly ? 1 : controllerId));
  }

  private static Call unregisterBroker(RequestChoices choices) {
    // Stock leaves an unregistered broker in the ELRs, and fails if one of those topics was
    // deleted.
    // So with ELR only a broker without replicas is unregistered.
    return choices.callAsClient(
        new UnregisterBrokerRequest(
            choices.image.features().isElrEnabled() ? SPARE_BROKER_ID : choices.pickBrokerId()));
  }
}
