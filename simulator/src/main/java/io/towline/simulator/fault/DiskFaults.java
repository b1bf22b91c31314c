package io.towline.simulator.fault;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RecoveryPhase;
import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.VoterSet;
import io.towline.raft.disk.MetadataPaths;
import io.towline.simulator.disk.MemoryDisk;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.quorum.ClusterSpec;
import io.towline.simulator.quorum.Implementation;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.QuorumNode;
import io.towline.simulator.quorum.ReplicaHost;
import io.towline.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * The faults that make a node lose data or doubt its disk. Apart from {@link
 * FaultKind#MAJORITY_WIPED}, they stay within what the quorum promises to survive: a minority of
 * voters at a time, none of them stock.
 */
final class DiskFaults {
  private static final int LOST_WRITE_WINDOW_MS = 300;
  private static final int FAULT_WINDOW_MS = 1000;

  private record SavedDirectory(ReplicaKey key, MemoryDisk.Backup backup) {}

  private final QuorumCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Consumer<QuorumNode> restarter;
  private final Map<Integer, SavedDirectory> backups = new HashMap<>();

  /** Nodes whose fault has begun but not yet ended their process. */
  private final Set<QuorumNode> reserved = new LinkedHashSet<>();

  /** Controllers that have not recovered from their last fault. */
  private final Set<QuorumNode> damaged = new LinkedHashSet<>();

  private boolean hasWipedMajority;

  DiskFaults(QuorumCluster cluster, Consumer<QuorumNode> restarter) {
    this.cluster = cluster;
    this.restarter = restarter;
    scheduler = cluster.getScheduler();
    random = scheduler.getRandom();
    // A new directory has no witness either.
    cluster.getNodes().stream().filter(QuorumNode::isController).forEach(damaged::add);
  }

  boolean hasWipedMajority() {
    return hasWipedMajority;
  }

  boolean isReserved(QuorumNode node) {
    return reserved.contains(node);
  }

  /** Returns whether every controller has recovered, under a key that the voter set knows. */
  boolean isEveryNodeRepaired() {
    updateDamagedNodes();
    return damaged.isEmpty();
  }

  private void updateDamagedNodes() {
    QuorumNode leader = cluster.findLeader();
    if (leader != null
        && leader.getView().voterHistory().offset() < leader.getView().highWatermark()
        && leader.getView().voterSet().size() >= getMinVoterCount()) {
      removeRecoveredNodes(leader.getView().voterSet());
    }
    // An upgrade can name a directory that was replaced an instant before.
    cluster.getNodes().stream().filter(this::isListedWithLostDirectory).forEach(damaged::add);
  }

  /** Stops counting the recovered nodes as damaged. {@code voterSet} must be committed. */
  void removeRecoveredNodes(VoterSet voterSet) {
    damaged.removeIf(node ->
        !reserved.contains(node)
            && node.hasView(view ->
                view.recoveryPhase() == RecoveryPhase.CURRENT && view.recoveryStatus() == null)
            && (voterSet.contains(node.getKey()) || voterSet.find(node.getId()) == null));
  }

  /** Returns the size below which no removal of a working voter takes the voter set. */
  int getMinVoterCount() {
    ClusterSpec spec = cluster.getSpec();
    return spec.spareCount() > 0 ? Math.min(3, spec.voters().size()) : spec.voters().size();
  }

  void losePower(QuorumNode node) {
    ReplicaHost host = node.findHost();

    if (host != null || !reserved.contains(node)) {
      node.losePower();
    }
  }

  /** Injects {@code kind} and returns true, unless that would exceed the promised limits. */
  boolean inject(FaultKind kind, QuorumNode node, ReplicaHost host) {
    if (kind == FaultKind.ALL_WITNESSES_LOST) {
      return deleteAllWitnesses();
    }
    if (kind == FaultKind.MAJORITY_WIPED) {
      return wipeMajority();
    }
    SavedDirectory saved = backups.get(node.getId());
    boolean isRestore = kind == FaultKind.RESTORED_DISK || kind == FaultKind.RESTORED_VOLUME;
    if (isRestore && (saved == null || !saved.key.equals(node.getKey()))) {
      MemoryDisk.Backup backup = node.createBackup(QuorumNode.METADATA_DIRECTORY);
      backups.put(node.getId(), new SavedDirectory(node.getKey(), backup));
      return false;
    }
    if (!canDamage(node)) {
      return false;
    }
    if (node.isController()) {

      damaged.add(node);
    }
    MemoryDisk disk = node.getMachine().getDisk();
    switch (kind) {
      case FAILED_SYNC -> injectWhileRunning(node, disk::failNextSync, FAULT_WINDOW_MS);
      case FULL_DISK -> injectWhileRunning(node, () -> disk.setCapacityBytes(0), FAULT_WINDOW_MS);
      case LOST_WRITE ->
          injectWhileRunning(node, host.getStore()::loseNextSync, LOST_WRITE_WINDOW_MS);
      case BIT_FLIP -> node.changeDisk("flip a bit", _ -> damageFile(disk, true));
      case TRUNCATED_FILE -> node.changeDisk("truncate a file", _ -> damageFile(disk, false));
      case WIPED_DISK -> wipeDisk(node);
      case RESTORED_DISK -> node.restore(requireNonNull(saved).backup);
      case RESTORED_VOLUME -> {
        node.restore(requireNonNull(saved).backup);
        node.deleteWitness();
      }
      case LOST_WITNESS -> node.deleteWitness();
      default -> throw new IllegalArgumentException("kind=" + kind + " is not a disk fault");
    }
    if (node.findHost() == null) {
      if (random.nextBoolean()) {
        scheduler.countEvent("disk lost together with the power");
        node.losePower();
      }
      restarter.accept(node);
    }
    return true;
  }

  void stop() {
    List.copyOf(reserved).forEach(this::endRunningFault);
    for (QuorumNode node : cluster.getNodes()) {
      node.getMachine().getDisk().clearFaults();
    }
  }

  private boolean isListedWithLostDirectory(QuorumNode node) {
    Predicate<QuorumView> hasLostKey =
        view ->
            view.voterSet().find(node.getId()) != null && !view.voterSet().contains(node.getKey());
    return cluster.getNodes().stream().anyMatch(other -> other.hasView(hasLostKey));
  }

  private boolean canDamage(QuorumNode node) {
    if (!node.isController()) {
      return true;
    }
    updateDamagedNodes();
    int limit = (getMinVoterCount() - 1) / 2;
    return node.getImplementation() == Implementation.TOWLINE
        && (damaged.contains(node) ? damaged.size() <= limit : damaged.size() < limit);
  }

  private boolean deleteAllWitnesses() {
    if (!isEveryNodeRepaired()) {
      return false;
    }

    for (QuorumNode node : cluster.getNodes()) {
      if (node.isController() && node.getImplementation() == Implementation.TOWLINE) {
        damaged.add(node);
        node.deleteWitness();
        restarter.accept(node);
      }
    }
    return true;
  }

  private void wipeDisk(QuorumNode node) {
    if (random.nextBoolean()) {
      node.deleteWitness();
    }
    node.reformat(random.nextBoolean());
  }

  /**
   * Replaces or damages the disks of a majority. A survivor's records are the evidence of the loss.
   */
  private boolean wipeMajority() {
    ClusterSpec spec = cluster.getSpec();
    var voters = new ArrayList<>(cluster.getNodes().subList(0, spec.voters().size()));
    Collections.shuffle(voters, random);
    // In the worst case the shortest logs survive, and no witness proves the loss.
    boolean isWorstCase = random.nextBoolean();
    if (isWorstCase) {
      voters.sort(QuorumNode.LOG_END_ORDER.reversed());
    }
    if (spec.spareCount() > 0
        || voters.size() < 3
        || spec.voters().stream().anyMatch(voter -> voter != Implementation.TOWLINE)
        || !isEveryNodeRepaired()
        || !cluster.getChecker().hasSyncedCommittedRecord(voters.getLast().getId())) {
      return false;
    }
    for (QuorumNode node : voters.subList(0, voters.size() / 2 + 1)) {
      damaged.add(node);
      if (isWorstCase) {
        node.deleteWitness();
        wipeDisk(node);
      } else if (random.nextInt(4) == 0 && !cluster.isWitnessInMemory()) {
        node.changeDisk("damage a file", disk -> damageFile(disk, random.nextBoolean()));
      } else {
        wipeDisk(node);
      }
      restarter.accept(node);
    }
    hasWipedMajority = true;
    return true;
  }

  private void injectWhileRunning(QuorumNode node, Runnable fault, int windowMs) {
    reserved.add(node);
    cluster.getChecker().recordDiskLoss(node.getId());
    fault.run();
    scheduler.scheduleMs(windowMs, () -> endRunningFault(node));
  }

  /** Cuts the power, which exposes whatever the device has not stored. */
  private void endRunningFault(QuorumNode node) {
    if (reserved.contains(node)) {
      node.getMachine().getDisk().clearFaults();
      // A node that is down must still lose power, or its lost write would surface during a later
      // fault.
      node.start();
      losePower(node);
      reserved.remove(node);
      restarter.accept(node);
    }
  }

  private void damageFile(MemoryDisk disk, boolean isBitFlip) throws IOException {
    Path partitionDirectory = MetadataPaths.getPartitionDirectory(QuorumNode.METADATA_DIRECTORY);
    Path bootstrap = MetadataPaths.getSnapshotPath(partitionDirectory, MetadataPaths.BOOTSTRAP_ID);
    List<Path> paths =
        disk.list(partitionDirectory).stream()
            .filter(path -> path.toString().matches(".*\\.(log|checkpoint)"))
            .filter(path -> !path.equals(bootstrap))
            .toList();
    if (paths.isEmpty()) {
      return;
    }
    Path path = scheduler.pickRandom(paths);
    try (DiskFile file = disk.openForWrite(path)) {
      long bitIndex = random.nextLong(file.getSize() * Byte.SIZE + 1);
      scheduler.trace(() -> (isBitFlip ? "flip " : "truncate ") + path + " at bit " + bitIndex);
      if (isBitFlip
          && !isEpochOfSoleBatch(ByteBuffer.wrap(disk.readAll(path)), bitIndex / Byte.SIZE)) {
        disk.flipBit(path, bitIndex);
      } else if (!isBitFlip) {
        file.truncate(bitIndex / Byte.SIZE);
        file.sync();
      }
    }
  }

  /** The format has no redundancy for the epoch of a LeaderChange that no data batch follows. */
  private static boolean isEpochOfSoleBatch(ByteBuffer file, long byteIndex) {
    try {
      int position = 0;
      while (position + RecordBatch.wrap(file, position).sizeBytes() <= byteIndex) {
        position += RecordBatch.wrap(file, position).sizeBytes();
      }
      if (byteIndex < position + RecordBatch.LEADER_EPOCH_INDEX
          || byteIndex >= position + RecordBatch.MAGIC_INDEX
          || !RecordBatch.wrap(file, position).isControl()) {
        return false;
      }
      int nextPosition = position + RecordBatch.wrap(file, position).sizeBytes();
      return nextPosition + RecordBatch.HEADER_BYTES > file.limit()
          || file.get(nextPosition + RecordBatch.MAGIC_INDEX) != RecordBatch.MAGIC
          || RecordBatch.wrap(file, nextPosition).isControl();
    } catch (MalformedInputException e) {
      // The byte is in the preallocated space after the last batch.
      return false;
    }
  }
}
