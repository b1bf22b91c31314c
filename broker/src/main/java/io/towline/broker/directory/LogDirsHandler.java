package io.towline.broker.directory;

import static java.util.Objects.requireNonNull;

import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.Replicas;
import io.towline.metadata.Topic;
import io.towline.network.Caller;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.data.AlterReplicaLogDirsRequest;
import io.towline.protocol.message.data.AlterReplicaLogDirsResponse;
import io.towline.protocol.message.data.DescribeLogDirsRequest;
import io.towline.protocol.message.data.DescribeLogDirsResponse;
import io.towline.storage.log.PartitionLog;
import java.io.File;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Serves DescribeLogDirs and AlterReplicaLogDirs. */
public final class LogDirsHandler {
  private final Replicas replicas;
  private final LogDirectories directories;
  private final ReplicaMoves moves;

  public LogDirsHandler(Replicas replicas, LogDirectories directories, ReplicaMoves moves) {
    this.replicas = replicas;
    this.directories = directories;
    this.moves = moves;
  }

  /** Describes the directories. This asks the file system for its free space, which may block. */
  public DescribeLogDirsResponse describe(DescribeLogDirsRequest request, Caller caller) {
    if (!caller.authorizeCluster(AclOperation.DESCRIBE)) {
      return new DescribeLogDirsResponse(
          0, ErrorCode.CLUSTER_AUTHORIZATION_FAILED.code(), List.of());
    }
    Set<PartitionReplica> selected =
        new LinkedHashSet<>(request.topics() == null ? replicas.getAll() : List.of());
    for (DescribeLogDirsRequest.Topic requested :
        Objects.requireNonNullElse(request.topics(), List.<DescribeLogDirsRequest.Topic>of())) {
      Topic topic = replicas.findTopic(requested.topic(), Uuid.ZERO);
      if (topic != null) {
        Arrays.stream(requested.partitions())
            .mapToObj(index -> replicas.find(new PartitionId(topic.id(), index)))
            .filter(Objects::nonNull)
            .forEach(selected::add);
      }
    }
    return new DescribeLogDirsResponse(
        0,
        ErrorCode.NONE.code(),
        directories.getAll().stream().map(directory -> describe(directory, selected)).toList());
  }

  public AlterReplicaLogDirsResponse alterReplicaLogDirs(
      AlterReplicaLogDirsRequest request, Caller caller) {
    boolean isAllowed = caller.authorizeCluster(AclOperation.ALTER);
    Map<String, AlterReplicaLogDirsResponse.Topic> results = new LinkedHashMap<>();
    for (AlterReplicaLogDirsRequest.Directory directory : request.dirs()) {
      for (AlterReplicaLogDirsRequest.Topic topic : directory.topics()) {
        for (int index : topic.partitions()) {
          ErrorCode error =
              isAllowed
                  ? startMove(topic.name(), index, directory.path())
                  : ErrorCode.CLUSTER_AUTHORIZATION_FAILED;
          results
              .computeIfAbsent(
                  topic.name(),
                  name -> new AlterReplicaLogDirsResponse.Topic(name, new ArrayList<>()))
              .partitions()
              .add(new AlterReplicaLogDirsResponse.Partition(index, error.code()));
        }
      }
    }
    return new AlterReplicaLogDirsResponse(0, List.copyOf(results.values()));
  }

  private static String getName(DataDirectory directory) {
    return directory.path().toAbsolutePath().toString();
  }

  private ErrorCode startMove(String topic, int index, String path) {
    DataDirectory target =
        directories.getAll().stream()
            .filter(directory -> getName(directory).equals(path))
            .findFirst()
            .orElse(null);
    if (target == null) {
      return ErrorCode.LOG_DIR_NOT_FOUND;
    }
    if (replicas.getBroker().getCordonedDirectoryIds().contains(target.id())) {
      return ErrorCode.INVALID_REPLICA_ASSIGNMENT;
    }
    try {
      PartitionReplica replica = replicas.require(topic, index);
      if (!directories.isOnline(target)
          || !directories.isOnline(directories.getDirectory(replica.getStore()))) {
        return ErrorCode.KAFKA_STORAGE_ERROR;
      }
      moves.start(replica, requireNonNull(target.store()));
      return ErrorCode.NONE;
    } catch (ApiException e) {
      // The reassignment tool repeats the request until a new replica exists.
      return e.error() == ErrorCode.KAFKA_STORAGE_ERROR
          ? e.error()
          : ErrorCode.REPLICA_NOT_AVAILABLE;
    }
  }

  private DescribeLogDirsResponse.Directory describe(
      DataDirectory directory, Set<PartitionReplica> selected) {
    boolean isCordoned = replicas.getBroker().getCordonedDirectoryIds().contains(directory.id());
    if (!directories.isOnline(directory)) {
      return new DescribeLogDirsResponse.Directory(
          ErrorCode.KAFKA_STORAGE_ERROR.code(), getName(directory), List.of(), -1, -1, isCordoned);
    }
    Map<String, DescribeLogDirsResponse.Topic> topics = new TreeMap<>();
    for (PartitionReplica replica : selected) {
      if (moves.getSourceLog(replica).getStore().equals(directory.store())) {
        addLog(topics, replica.getLog(), replica.getLog().getHighWatermark(), false);
      }
    }
    for (ReplicaMoves.Move move : moves.getMoves()) {
      PartitionLog copy = move.target().get();
      if (selected.contains(move.replica()) && move.target().getStore().equals(directory.store())) {
        addLog(topics, copy, move.replica().getLog().getEndOffset(), true);
      }
    }
    File file = directory.path().toFile();
    return new DescribeLogDirsResponse.Directory(
        ErrorCode.NONE.code(),
        getName(directory),
        List.copyOf(topics.values()),
        file.getTotalSpace(),
        file.getUsableSpace(),
        isCordoned);
  }

  private static void addLog(
      Map<String, DescribeLogDirsResponse.Topic> topics,
      PartitionLog log,
      long targetOffset,
      boolean isFuture) {
    topics
        .computeIfAbsent(
            log.getTopic(), name -> new DescribeLogDirsResponse.Topic(name, new ArrayList<>()))
        .partitions()
        .add(
            new DescribeLogDirsResponse.Partition(
                log.getPartition(),
                log.getSizeBytes(),
                Math.max(0, targetOffset - log.getEndOffset()),
                isFuture));
  }
}
