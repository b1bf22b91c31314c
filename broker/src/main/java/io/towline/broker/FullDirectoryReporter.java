package io.towline.broker;

import static java.util.Objects.requireNonNull;

import io.towline.broker.directory.DataDirectory;
import io.towline.broker.directory.LogDirectories;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.Replicas;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.FullDirectories;
import io.towline.storage.space.SpaceStatus;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides which directories the next heartbeat reports as full. The controller then moves their
 * leaderships. One of release 0.4.0 asks for no handover, so beside it the first report waits until
 * the ISRs have every {@code acks=1} record. It belongs to the heartbeat thread.
 */
final class FullDirectoryReporter {
  /** An election that the last report has caused arrives within a default session. */
  private static final long ELECTION_TIMEOUT_MS = 9_000;

  private final LogDirectories directories;
  private final Replicas replicas;
  private boolean isReporting;

  FullDirectoryReporter(LogDirectories directories, Replicas replicas) {
    this.directories = directories;
    this.replicas = replicas;
  }

  FullDirectories createReport() {
    Set<Uuid> fullIds =
        directories.getOnline().stream()
            .filter(FullDirectoryReporter::isFull)
            .map(DataDirectory::id)
            .collect(Collectors.toUnmodifiableSet());
    if (fullIds.isEmpty()) {
      isReporting = false;
    } else if (PeerCapabilities.hasOnlyHandoverControllers(
        replicas.getBroker().getImage().cluster())) {
      isReporting = true;
    } else {
      LocalBroker broker = replicas.getBroker();
      broker.expectElectionsUntil(broker.getScheduler().getNowMs() + ELECTION_TIMEOUT_MS);
      isReporting = isReporting || !replicas.isReplicatingBacklog();
    }
    return isReporting ? new FullDirectories(fullIds) : FullDirectories.NONE;
  }

  private static boolean isFull(DataDirectory directory) {
    return requireNonNull(directory.store()).getSpace().getStatus().level()
        == SpaceStatus.Level.FULL;
  }
}
