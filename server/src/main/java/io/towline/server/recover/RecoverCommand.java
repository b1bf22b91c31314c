package io.towline.server.recover;

import static java.util.Objects.requireNonNull;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.ConfigFile;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.log.SnapshotBatches;
import io.towline.raft.QuorumSettings;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.disk.DirectoryConfig;
import io.towline.raft.disk.DirectorySummary;
import io.towline.raft.disk.ForcedRecovery;
import io.towline.server.inspect.StoredMetadata;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.LocalDisk;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code towline quorum recover}. */
@Command(
    name = "recover",
    description = {
      "Makes one stopped controller's log the history of the quorum, after the loss of a majority or a change of every host name.",
      "Without --execute it only shows what each choice would lose. Stop every controller first, and execute it on one of them only. See docs/operations/recovery.md."
    },
    footer = {
      "",
      "Examples:",
      "  towline quorum recover --config controller.properties --compare /mnt/copy-of-node-2",
      "  towline quorum recover --config controller.properties --compare /mnt/copy-of-node-2 --voters 1@host1:9093 --execute"
    })
public final class RecoverCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The properties file of the controller whose log to keep.")
  private Path configFile = Path.of("");

  @Option(
      names = "--compare",
      paramLabel = "DIR",
      description =
          "The metadata directory of another stopped controller or broker, or a copy of it. Repeatable.")
  private List<Path> otherDirectories = new ArrayList<>();

  @Option(
      names = "--voters",
      paramLabel = "ID@HOST:PORT,...",
      description =
          "For a dynamic quorum: the voters to keep, with their addresses. Default: all, unchanged.")
  private @Nullable String votersText;

  @Option(names = "--execute", description = "Change the directory.")
  private boolean isExecuted;

  @Option(
      names = "--accept-loss",
      description = "Execute even if this log is empty or a compared directory has a later one.")
  private boolean isLossAccepted;

  @Option(
      names = "--trust-clock",
      description =
          "Execute without --compare. The clock must be later than at every earlier recovery of this cluster.")
  private boolean isClockTrusted;

  @Override
  public Integer call() throws IOException {
    Config config = ConfigFile.load(configFile);
    try (var controller = StoppedController.open(config)) {
      recoverDirectory(controller.directoryConfig(), controller.raftConfig());
    }
    return 0;
  }

  private void recoverDirectory(DirectoryConfig directoryConfig, RaftConfig config)
      throws IOException {
    var copies = new ArrayList<RecoveryPlan.Copy>();
    copies.add(readCopy(directoryConfig.metadataDirectory(), directoryConfig, config));
    for (Path directory : otherDirectories) {
      // A running broker has records that are only in memory, and a running controller gains more.
      try (Closeable _ = LocalDisk.INSTANCE.lockDirectoryForRead(directory)) {
        copies.add(readCopy(directory, directoryConfig, config));
      }
    }
    var plan = new RecoveryPlan(copies, Instant.now());
    VoterSet dynamicVoters = selectVoters(copies.getFirst().summary().voterHistory(), config);
    plan.print(System.out);
    System.out.printf(
        "Plan: keep the log of node %d in epoch %d, with voters %s.%n",
        config.localId(),
        plan.chooseEpoch(),
        formatVoters(dynamicVoters == null ? config.staticVoters() : dynamicVoters, config));
    System.out.println(
        "Leader epochs and producer ids are raised. A replicated partition has no leader until the controller has compared the logs of all its replicas.");
    System.out.printf(
        "Towline brokers pause retention and compaction until you have checked the topic configs and deleted the cluster default %s.%n",
        BrokerConfigs.RETENTION_PAUSED);
    if (!isExecuted) {
      System.out.println("Nothing was changed. Add --execute to apply the plan.");
      return;
    }
    RecoveryPlan.Copy better = plan.findBetterCopy();
    if (better != null && !isLossAccepted) {
      throw new ConfigException(
          "Nothing was changed: node %d has a later log. Recover from that one, or add --accept-loss."
              .formatted(better.identity().nodeId()));
    }
    // A reformatted voter is the one that logs the advice to run this command.
    if (copies.getFirst().getEndOffset() == 0 && !isLossAccepted) {
      throw new ConfigException(
          "Nothing was changed: node %d has no records, so keeping its log would erase all metadata. Recover from the controller with the latest log, or add --accept-loss."
              .formatted(config.localId()));
    }
    // A backup has no trace of an earlier recovery, whose epochs only the clock would then exceed.
    if (copies.stream().skip(1).allMatch(copy -> copy.getEndOffset() == 0) && !isClockTrusted) {
      throw new ConfigException(
          "Nothing was changed: without another directory that has a metadata log, epochs and producer ids can repeat those of an earlier recovery. Add --compare with the metadata directory of a stopped broker, or check the system clock and add --trust-clock.");
    }
    MetadataImage image = replayCopy(copies.getFirst());
    var records = new RecoveryRecords(image, Instant.now());
    for (RecoveryPlan.Copy other : copies.subList(1, copies.size())) {
      records.raiseCountersAbove(replayCopy(other));
    }
    long nowMs = System.currentTimeMillis();
    ForcedRecovery.apply(
        LocalDisk.INSTANCE,
        directoryConfig,
        config,
        plan.chooseEpoch(),
        dynamicVoters,
        records.buildBatches(),
        nowMs);
    if (image.features().isBootstrapped() && !image.isInTransaction()) {
      ForcedRecovery.writeSnapshots(
          LocalDisk.INSTANCE,
          directoryConfig,
          config,
          plan.chooseEpoch(),
          copies.getFirst().summary(),
          () -> new SnapshotBatches(image, nowMs),
          nowMs);
    }
    System.out.println(
        "Done. Start this controller with towline server, even if it ran stock. Then start the other voters.");
  }

  private static MetadataImage replayCopy(RecoveryPlan.Copy copy) throws IOException {
    return new StoredMetadata(copy.directory()).replayPrefix(copy.summary().log());
  }

  private static RecoveryPlan.Copy readCopy(
      Path directory, DirectoryConfig directoryConfig, RaftConfig config) throws IOException {
    MetaProperties identity =
        MetaProperties.read(LocalDisk.INSTANCE, directory)
            .orElseThrow(() ->
                new ConfigException(
                    "%s has no %s.".formatted(directory, MetaProperties.FILE_NAME)));
    if (!identity.clusterId().equals(config.clusterId())) {
      throw new ConfigException(
          "%s has cluster.id=%s, expected %s."
              .formatted(directory, identity.clusterId(), config.clusterId()));
    }
    return new RecoveryPlan.Copy(
        directory,
        identity,
        DirectorySummary.read(
            LocalDisk.INSTANCE, directory, directoryConfig.logConfig(), config.staticVoters()));
  }

  /** Returns the voter set to write, or null if the quorum is static. */
  private @Nullable VoterSet selectVoters(VoterHistory history, RaftConfig config) {
    if (history.kraftVersion() == 0) {
      if (votersText != null) {
        throw new ConfigException(
            "--voters is for dynamic quorums. Edit controller.quorum.voters on every node instead.");
      }
      return null;
    }
    VoterSet selected =
        votersText == null
            ? history.voterSet()
            : parseVoters(votersText, history.voterSet(), config);
    if (!selected.contains(config.localKey())) {
      throw new ConfigException(
          "The voters %s do not include this directory of node %d. Name it in --voters."
              .formatted(formatVoters(selected, config), config.localId()));
    }
    return selected;
  }

  private static VoterSet parseVoters(String text, VoterSet current, RaftConfig config) {
    Map<Integer, InetSocketAddress> addresses;
    try {
      addresses = QuorumSettings.VOTERS.parser().apply(text);
    } catch (IllegalArgumentException e) {
      throw new ConfigException("--voters %s: %s".formatted(text, e.getMessage()));
    }
    var voters = new ArrayList<Voter>();
    addresses.forEach((nodeId, address) -> {
      Voter listed = current.find(nodeId);
      if (listed == null && nodeId != config.localId()) {
        throw new ConfigException(
            "--voters names node %d, but the voters are %s. Add a new voter after the recovery."
                .formatted(nodeId, formatVoters(current, config)));
      }
      // Each voter reports its other listeners once it runs.
      var endpoint =
          new RaftEndpoint(config.listenerName(), address.getHostString(), address.getPort());
      ReplicaKey key =
          nodeId == config.localId() ? config.localKey() : requireNonNull(listed).key();
      voters.add(new Voter(key, List.of(endpoint), (short) 0, (short) 1));
    });
    return new VoterSet(voters);
  }

  private static String formatVoters(VoterSet voterSet, RaftConfig config) {
    return voterSet.voters().stream()
        .map(voter -> {
          RaftEndpoint endpoint = RaftEndpoint.find(voter.endpoints(), config.listenerName());
          return voter.nodeId()
              + (endpoint == null ? "" : "@" + endpoint.host() + ":" + endpoint.port());
        })
        .collect(Collectors.joining(","));
  }
}
