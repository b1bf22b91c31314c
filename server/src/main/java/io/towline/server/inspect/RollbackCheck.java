package io.towline.server.inspect;

import io.towline.broker.admin.StockConfigCheck;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.StockGroupReplay;
import io.towline.metadata.Features;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.TopicNames;
import io.towline.metadata.feature.Feature;
import io.towline.metadata.feature.StockRelease;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordCursor;
import io.towline.server.client.QuorumClient;
import io.towline.server.exit.CommandException;
import io.towline.storage.disk.LocalDisk;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.stock.DirectoryHandover;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** Finds what a stock release cannot load from a stopped node's directories. */
public final class RollbackCheck {
  private final boolean isReleaseNamed;
  private List<StockRelease> releases;
  private final List<String> failures = new ArrayList<>();

  /** Takes null to check each release that can run the cluster's {@code metadata.version}. */
  public RollbackCheck(@Nullable StockRelease release) {
    isReleaseNamed = release != null;
    releases = release == null ? List.of(StockRelease.values()) : List.of(release);
  }

  /** Checks the metadata of the node with {@code config}. Call it before {@link #checkLog}. */
  public void checkMetadata(Config config) throws IOException {
    var stored = new StoredMetadata(NodeSettings.getMetadataDirectory(config));
    MetadataImage image = stored.replayUntilDamage();
    if (!isReleaseNamed) {
      releases = StockRelease.listSupporting(image.metadataVersion());
    }
    checkImage(image, releases.getFirst());
    if (needsLevelCheck(config)) {
      checkReplayedLevels(stored.listReplayedFeatures());
    }
  }

  /**
   * Checks the records that a controller has yet to fetch. Call it after {@link #checkMetadata}.
   */
  public void checkQuorumLog(Config config) throws IOException {
    if (needsLevelCheck(config) && ConversionCheck.hasRedundantVoters(config)) {
      try (QuorumClient quorum = ConversionCheck.openQuorum(config, null)) {
        var stored = new StoredMetadata(NodeSettings.getMetadataDirectory(config));
        checkReplayedLevels(stored.listFetchedFeatures(quorum));
      }
    }
  }

  /**
   * Checks a broker's dynamic configs. Call it after {@link #checkMetadata}. If the quorum cannot
   * be read, it checks the broker's copy, and then throws.
   */
  public void checkDynamicConfigs(Config config) throws IOException {
    var stored = new StoredMetadata(NodeSettings.getMetadataDirectory(config));
    MetadataImage image = stored.replayUntilDamage();
    try {
      // The file of a dynamic quorum's voter need not list every controller.
      if (!config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.CONTROLLER)
          || ConversionCheck.hasRedundantVoters(config)
          || image.cluster().controllers().size() >= ConversionCheck.MIN_REDUNDANT_VOTER_COUNT) {
        try (QuorumClient quorum = ConversionCheck.openQuorum(config, null)) {
          image = stored.fetchImage(quorum);
        }
      }
    } finally {
      checkDynamicConfigs(config, stored.loadSnapshot(), image);
    }
  }

  private void checkDynamicConfigs(Config config, MetadataImage snapshot, MetadataImage image) {
    failures.addAll(
        RetentionCheck.listFailures(
            config, releases.contains(StockRelease.V4_4) ? snapshot : MetadataImage.EMPTY, image));
    for (StockRelease release : releases) {
      List<String> values = StockConfigCheck.listRejectedValues(release, config, snapshot, image);
      if (!values.isEmpty()) {
        failures.add(
            "Kafka %s would ignore dynamic broker configs because of %s. Set expected values with kafka-configs, as the cluster default and for broker %d if it has its own"
                .formatted(release, String.join(", ", values), config.get(NodeSettings.NODE_ID)));
        return;
      }
    }
  }

  /** Checks the names in a broker's log directory, which must be released. */
  public void checkDirectoryNames(Path logDirectory) throws IOException {
    for (Path path :
        DirectoryHandover.listUnparsableDirectories(LocalDisk.INSTANCE, logDirectory)) {
      failures.add(
          "Kafka would exit at %s, which is not named after a partition. Move it out of log.dirs"
              .formatted(path));
    }
  }

  private boolean needsLevelCheck(Config config) {
    return failures.isEmpty()
        && releases.getFirst() != StockRelease.V4_4
        && config.get(NodeSettings.PROCESS_ROLES).contains(NodeSettings.Role.CONTROLLER);
  }

  private void checkReplayedLevels(Set<Features> states) {
    StockRelease oldest = releases.getFirst();
    if (states.stream()
        .anyMatch(features -> !listUnsupportedFeatures(features, oldest).isEmpty())) {
      failures.add(
          "Kafka %s would exit at a former feature level in the metadata log. Run Towline until it has caught up and logs a snapshot"
              .formatted(oldest));
    }
  }

  /** Kafka 4.0 reads the records of share groups with other schemas, and 3.9 skips them. */
  public void checkLog(PartitionLog log) throws IOException {
    if (!log.getTopic().equals(TopicNames.CONSUMER_OFFSETS)) {
      return;
    }
    if (releases.contains(StockRelease.V4_0) && hasRecord(log, (key, _) -> isShareGroupKey(key))) {
      failures.add(
          "Kafka 4.0 cannot load %s-%d, which has records of share groups. Reassign it to other brokers, or delete those groups and let compaction remove their records and tombstones"
              .formatted(log.getTopic(), log.getPartition()));
    }
    for (StockRelease release : releases) {
      var replay = new StockGroupReplay(/* skipsStreamsGroups= */ release == StockRelease.V4_0);
      if (release != StockRelease.V3_9
          && hasRecord(log, (key, value) -> !replay.tryReplayRecord(key, value))) {
        failures.add(
            "Kafka %s cannot load %s-%d, which has records of two group types under one id. Reassign it to other brokers, or run Towline until compaction has removed those of the former group"
                .formatted(release, log.getTopic(), log.getPartition()));
      }
    }
  }

  /** Throws {@link CommandException} with every finding, if there is one. */
  public void requireNoFailure() {
    if (!failures.isEmpty()) {
      throw new CommandException(
          "Do not start stock Kafka on this node. %s.%s"
              .formatted(
                  String.join(". ", failures),
                  isReleaseNamed
                      ? ""
                      : " If you roll back to another release, name it in --release."));
    }
  }

  private void checkImage(MetadataImage image, StockRelease release) {
    for (Feature feature : listUnsupportedFeatures(image.features(), release)) {
      failures.add(
          "Kafka %s supports %s up to level %d, but it is %d. Start Towline and lower it"
              .formatted(
                  release,
                  feature.featureName(),
                  release.getMaxLevel(feature),
                  image.features().getLevel(feature.featureName())));
    }
    if (image.acls().byId().values().stream()
        .anyMatch(acl -> !release.hasOperation(acl.operation()))) {
      failures.add(
          "Kafka %s cannot describe the ACLs of TwoPhaseCommit. Start Towline and delete them"
              .formatted(release));
    }
  }

  private static List<Feature> listUnsupportedFeatures(Features features, StockRelease release) {
    return Arrays.stream(Feature.values())
        .filter(feature -> features.getLevel(feature.featureName()) > release.getMaxLevel(feature))
        .toList();
  }

  private static boolean hasRecord(
      PartitionLog log, BiPredicate<ByteBuffer, @Nullable ByteBuffer> predicate)
      throws IOException {
    var batches = new BatchCursor(log, log.getStartOffset(), log.getEndOffset());
    for (ByteBuffer bytes = batches.next(); bytes != null; bytes = batches.next()) {
      RecordBatch batch = RecordBatch.wrap(bytes);
      if (!batch.isControl()) {
        for (RecordCursor cursor = batch.openCursor(); cursor.next(); ) {
          ByteBuffer key = cursor.key();
          if (key != null
              && key.remaining() >= Short.BYTES
              && predicate.test(key, cursor.value())) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static boolean isShareGroupKey(ByteBuffer key) {
    int code = key.getShort(key.position());
    return code >= RecordType.SHARE_MEMBER.code() && code <= RecordType.SHARE_TOPICS.code();
  }
}
