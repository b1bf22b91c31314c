package io.towline.simulator.quorum;

import static java.util.Objects.requireNonNull;

import io.towline.config.ConfigException;
import io.towline.protocol.Uuid;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftEndpoint;
import io.towline.raft.core.log.VoterRecords;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.Voter;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.disk.BootstrapSnapshot;
import io.towline.raft.disk.ForcedRecovery;
import io.towline.raft.disk.TrustedDirectory;
import io.towline.simulator.disk.MemoryDisk;
import io.towline.simulator.engine.Machine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One machine of a simulated quorum: its identity, its directories and its current process. */
public final class QuorumNode {
  public static final Path METADATA_DIRECTORY = Path.of("/metadata");
  public static final Path WITNESS_DIRECTORY = Path.of("/witness");
  static final Path MEMORY_WITNESS_DIRECTORY = Machine.MEMORY_DIRECTORY.resolve("metadata");

  /** A node that is down counts as having an empty log. */
  public static final Comparator<QuorumNode> LOG_END_ORDER =
      Comparator.comparing(
          node -> node.findHost() == null ? LogPosition.ORIGIN : node.getView().log().end());

  private final QuorumCluster cluster;
  private final Machine machine;
  private Implementation implementation;
  private Uuid directoryId;
  private RaftConfig.Timeouts timeouts = RaftConfig.Timeouts.DEFAULTS;
  private boolean hasBootstrapServers = true;
  private String hostName;
  private @Nullable ReplicaHost host;

  QuorumNode(QuorumCluster cluster, Machine machine, Implementation implementation) {
    this.cluster = cluster;
    this.machine = machine;
    this.implementation = implementation;
    hostName = machine.getHostName();
    directoryId = Uuid.generate(machine.getScheduler().getRandom());
  }

  public int getId() {
    return machine.getId();
  }

  public ReplicaKey getKey() {
    return new ReplicaKey(getId(), directoryId);
  }

  public RaftEndpoint getEndpoint() {
    return new RaftEndpoint(QuorumCluster.LISTENER_NAME, hostName, 9093);
  }

  /** Gives this stopped node another address. Its former one refuses connections. */
  public void changeAddress() {
    cluster.getNetwork().assignHostName(hostName, cluster.getClientMachine());
    hostName = "moved-" + hostName;
    cluster.getNetwork().assignHostName(hostName, machine);
  }

  public Machine getMachine() {
    return machine;
  }

  public Implementation getImplementation() {
    return implementation;
  }

  public RaftConfig.Timeouts getTimeouts() {
    return timeouts;
  }

  /** Sets the timeouts of the processes that start from now on. */
  public void setTimeouts(RaftConfig.Timeouts timeouts) {
    this.timeouts = timeouts;
  }

  boolean hasBootstrapServers() {
    return hasBootstrapServers;
  }

  /** Makes the processes that start from now on know only the controllers in their log. */
  public void removeBootstrapServers() {
    hasBootstrapServers = false;
  }

  public boolean isController() {
    return getId() <= cluster.getSpec().getControllerCount();
  }

  /** Returns the running process, or null. */
  public @Nullable ReplicaHost findHost() {
    return host != null && host.getProcess().isAlive() ? host : null;
  }

  public ReplicaHost getHost() {
    return requireNonNull(findHost(), "the node is not running");
  }

  public QuorumView getView() {
    return getHost().getView();
  }

  public boolean hasView(Predicate<QuorumView> condition) {
    ReplicaHost running = findHost();
    return running != null && condition.test(running.getView());
  }

  /** Starts the process unless it runs. A disk failure during start-up halts it again. */
  public void start() {
    if (machine.findProcess() == null) {
      trace("start");
      try {
        host = new ReplicaHost(cluster, this, machine.startProcess());
        host.start();
      } catch (IOException e) {
        halt(e);
      } catch (ConfigException e) {
        replaceUnreadableDisk(e);
      }
    }
  }

  public void kill() {
    trace("kill");
    machine.killProcess();
  }

  public void losePower() {
    trace("power loss");
    machine.losePower();
  }

  /** Kills the process and replaces the metadata directory with a newly formatted one. */
  public void reformat(boolean hasNewDirectoryId) {
    changeDisk("reformat", disk -> disk.erase(METADATA_DIRECTORY));
    if (hasNewDirectoryId) {
      directoryId = Uuid.generate(machine.getScheduler().getRandom());
    }
    format(!hasNewDirectoryId);
  }

  public void deleteWitness() {
    changeDisk(
        "delete witness",
        disk -> disk.erase(cluster.createDirectoryConfig().witnessLocation().directory()));
  }

  public MemoryDisk.Backup createBackup(Path directory) {
    try {
      return machine.getDisk().createBackup(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void restore(MemoryDisk.Backup backup) {
    changeDisk("restore", disk -> disk.restore(backup));
  }

  /**
   * Runs {@code towline quorum recover} on this stopped node, the only voter left if dynamic. As
   * the command instructs, the node runs Towline from then on.
   */
  public void forceRecovery(int highestEpoch, boolean isDynamic) {
    forceRecovery(highestEpoch, isDynamic ? List.of(this) : List.of());
  }

  /** The same with {@code --voters}, unless {@code voters} is empty. */
  public void forceRecovery(int highestEpoch, List<QuorumNode> voters) {
    trace("forced recovery");
    implementation = Implementation.TOWLINE;
    var voterSet =
        new VoterSet(
            voters.stream()
                .map(node ->
                    new Voter(node.getKey(), List.of(node.getEndpoint()), (short) 0, (short) 1))
                .toList());
    try {
      ForcedRecovery.apply(
          machine.getDisk(),
          cluster.createDirectoryConfig(),
          cluster.createRaftConfig(this),
          ForcedRecovery.chooseEpoch(highestEpoch, /* clockEpoch= */ 0, getId()),
          voters.isEmpty() ? null : voterSet,
          List.of(),
          machine.getWallClockMs());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs {@code towline quorum trust} on this stopped node. */
  public void trustDirectory() {
    trace("trust");
    try {
      TrustedDirectory.markAsCurrent(
          machine.getDisk(), cluster.createDirectoryConfig(), cluster.createRaftConfig(this));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A change to the files of a stopped node. */
  public interface DiskChange {
    void apply(MemoryDisk disk) throws IOException;
  }

  /** Kills the process, and applies a change that may make it forget its promises. */
  public void changeDisk(String description, DiskChange change) {
    kill();
    trace(description);
    cluster.getChecker().recordDiskLoss(getId());
    try {
      change.apply(machine.getDisk());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Ends the process after an I/O error, as the server does. */
  public void halt(IOException cause) {
    trace("halt: " + cause.getMessage());
    machine.getScheduler().countEvent("halted by an I/O error");
    machine.killProcess();
    cluster.handleExit(this);
  }

  void format(boolean hasInitialVoters) {
    try {
      machine.getDisk().createDirectories(METADATA_DIRECTORY);
      machine.getDisk().createDirectories(WITNESS_DIRECTORY);
      machine.getDisk().createDirectories(Machine.MEMORY_DIRECTORY);
      if (cluster.getSpec().isDynamic() && isController()) {
        boolean isListed = hasInitialVoters && cluster.getInitialVoters().contains(getKey());
        VoterSet voters = isListed ? cluster.getInitialVoters() : VoterSet.EMPTY;
        ByteBuffer batch =
            new RecordBatchBuilder().append(0, null, ByteBuffer.allocate(1)).build(0, 0);
        BootstrapSnapshot.write(
            machine.getDisk(),
            METADATA_DIRECTORY,
            true,
            VoterRecords.toRecord(voters).voters(),
            batch);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Follows the runbook for an unreadable {@code quorum-state}, which only a disk fault causes. */
  private void replaceUnreadableDisk(ConfigException refusal) {
    if (!cluster.getChecker().hasHadDiskFault(getId())
        || !refusal.toString().contains("quorum-state cannot be read")) {
      throw refusal;
    }
    reformat(false);
    start();
  }

  private void trace(String event) {
    machine.getScheduler().trace(() -> getId() + ": " + event);
  }
}
