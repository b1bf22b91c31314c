package io.towline.server.format;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.NodeSettings;
import io.towline.config.NodeSettings.Role;
import io.towline.metadata.feature.Feature;
import io.towline.metadata.log.BootstrapRecords;
import io.towline.metadata.log.MetadataBatchBuilder;
import io.towline.network.Endpoint;
import io.towline.network.Listeners;
import io.towline.protocol.Uuid;
import io.towline.protocol.control.VotersRecord;
import io.towline.raft.QuorumSettings;
import io.towline.raft.disk.BootstrapSnapshot;
import io.towline.raft.disk.MetadataPaths;
import io.towline.server.exit.CommandException;
import io.towline.server.format.FormatOptions.InitialVoter;
import io.towline.server.format.FormatOptions.QuorumKind;
import io.towline.server.setup.MetadataLogLocation;
import io.towline.server.setup.SettingCatalog;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.Disk;
import io.towline.storage.disk.LocalDisk;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Writes {@code meta.properties} and the bootstrap snapshot. It never changes a formatted
 * directory.
 */
public final class NodeFormatter {
  private static final Disk DISK = LocalDisk.INSTANCE;

  private final SecureRandom random = new SecureRandom();
  private final Config config;
  private final int nodeId;
  private final boolean isController;
  private final Listeners listeners;
  private final Path metadataDirectory;

  public NodeFormatter(Config config) {
    SettingCatalog.validate(config);
    this.config = config;
    nodeId = config.get(NodeSettings.NODE_ID);
    isController = config.get(NodeSettings.PROCESS_ROLES).contains(Role.CONTROLLER);
    listeners = new Listeners(config);
    metadataDirectory = NodeSettings.getMetadataDirectory(config);
  }

  /** Checks everything before it writes anything, and returns the directories that it formatted. */
  public List<Path> format(FormatOptions options) throws IOException {
    MetadataLogLocation.requireUnchanged(config);
    checkQuorumKind(options);
    ByteBuffer bootstrapBatch = buildBootstrapBatch(options);
    List<InitialVoter> voters = selectVoters(options);
    List<Path> directories = findUnformattedDirectories(options);
    for (Path directory : directories) {
      Uuid directoryId = Uuid.generate(random);
      if (isController && directory.equals(metadataDirectory)) {
        directoryId =
            voters.stream()
                .filter(voter -> voter.id() == nodeId)
                .map(InitialVoter::directoryId)
                .findFirst()
                .orElse(directoryId);
        BootstrapSnapshot.write(
            directory,
            options.quorumKind() != QuorumKind.STATIC,
            voters.stream().map(voter -> toVoterRecord(voter, options)).toList(),
            bootstrapBatch);
      }
      // Written last: a directory that has this file is complete.
      new MetaProperties(options.clusterId(), nodeId, directoryId).write(DISK, directory);
    }
    return directories;
  }

  private void checkQuorumKind(FormatOptions options) throws IOException {
    boolean hasStaticVoters = !config.get(QuorumSettings.VOTERS).isEmpty();
    boolean isStatic = options.quorumKind() == QuorumKind.STATIC;
    if (hasStaticVoters
        && (options.quorumKind() == QuorumKind.STANDALONE
            || options.quorumKind() == QuorumKind.INITIAL_CONTROLLERS)) {
      throw config.createError(
          QuorumSettings.VOTERS,
          "--standalone and --initial-controllers make a dynamic quorum; set controller.quorum.bootstrap.servers instead of this key");
    }
    // Only an unformatted metadata directory gets a voter set.
    if (isController
        && isStatic
        && !hasStaticVoters
        && MetaProperties.read(DISK, metadataDirectory).isEmpty()) {
      throw config.createError(
          QuorumSettings.VOTERS,
          "set this key, or choose a dynamic quorum with --standalone, --initial-controllers or --no-initial-controllers");
    }
    Short kraftVersion = options.featureLevels().get(Feature.KRAFT.featureName());
    if (isController && kraftVersion != null && isStatic != (kraftVersion == 0)) {
      throw new ConfigException(
          "--feature kraft.version=%d: expected 0 for a static quorum and 1 for a dynamic one"
              .formatted(kraftVersion));
    }
  }

  private static ByteBuffer buildBootstrapBatch(FormatOptions options) {
    try {
      return MetadataBatchBuilder.encode(
          BootstrapRecords.create(
              options.metadataVersion(), options.featureLevels(), options.credentials()),
          options.metadataVersion(),
          System.currentTimeMillis());
    } catch (IllegalArgumentException e) {
      throw new ConfigException(String.valueOf(e.getMessage()));
    }
  }

  private List<InitialVoter> selectVoters(FormatOptions options) {
    if (options.quorumKind() == QuorumKind.STANDALONE) {
      if (!isController) {
        throw config.createError(
            NodeSettings.PROCESS_ROLES, "--standalone needs the controller role");
      }
      Endpoint endpoint = listeners.getAdvertised(Role.CONTROLLER).getFirst();
      return List.of(
          new InitialVoter(
              nodeId,
              InetSocketAddress.createUnresolved(endpoint.host(), endpoint.port()),
              Uuid.generate(random)));
    }
    List<Integer> ids = options.initialVoters().stream().map(InitialVoter::id).toList();
    if (Set.copyOf(ids).size() < ids.size()) {
      throw new ConfigException(
          "--initial-controllers: the ids %s are not distinct".formatted(ids));
    }
    if (isController
        && options.quorumKind() == QuorumKind.INITIAL_CONTROLLERS
        && !ids.contains(nodeId)) {
      throw config.createError(
          NodeSettings.NODE_ID,
          "not among --initial-controllers %s; a controller that joins later uses --no-initial-controllers"
              .formatted(ids));
    }
    return options.initialVoters();
  }

  private VotersRecord.Voter toVoterRecord(InitialVoter voter, FormatOptions options) {
    List<VotersRecord.Endpoint> endpoints =
        options.quorumKind() == QuorumKind.STANDALONE
            ? listeners.getAdvertised(Role.CONTROLLER).stream()
                .map(endpoint ->
                    new VotersRecord.Endpoint(
                        endpoint.listenerName(), endpoint.host(), endpoint.port()))
                .toList()
            : List.of(
                new VotersRecord.Endpoint(
                    listeners.getOutboundName(Role.CONTROLLER),
                    voter.address().getHostString(),
                    voter.address().getPort()));
    return new VotersRecord.Voter(
        voter.id(),
        voter.directoryId(),
        endpoints,
        new VotersRecord.KRaftVersionFeature(Feature.KRAFT.minLevel(), Feature.KRAFT.maxLevel()));
  }

  private List<Path> findUnformattedDirectories(FormatOptions options) throws IOException {
    var unformatted = new ArrayList<Path>();
    for (Path directory : NodeSettings.getAllDirectories(config)) {
      MetaProperties identity = MetaProperties.read(DISK, directory).orElse(null);
      if (identity == null) {
        requireNoLog(directory);
        unformatted.add(directory);
      } else if (!identity.clusterId().equals(options.clusterId()) || identity.nodeId() != nodeId) {
        throw new CommandException(
            "%s belongs to node %d of cluster %s, expected node %d of cluster %s."
                .formatted(
                    directory,
                    identity.nodeId(),
                    identity.clusterId(),
                    nodeId,
                    options.clusterId()));
      } else if (!options.skipsFormatted()) {
        throw new CommandException(
            "%s is already formatted. Use --ignore-formatted to format only the other directories."
                .formatted(directory));
      }
    }
    return unformatted;
  }

  /** Without its identity, an old log could be taken for the log of another cluster. */
  private static void requireNoLog(Path directory) throws IOException {
    Path partitionDirectory = MetadataPaths.getPartitionDirectory(directory);
    if (DISK.exists(partitionDirectory)
        && DISK.list(partitionDirectory).stream()
            .anyMatch(file -> file.toString().endsWith(".log"))) {
      throw new CommandException(
          "%s has a metadata log but no %s. Restore that file, or empty the directory."
              .formatted(directory, MetaProperties.FILE_NAME));
    }
  }
}
