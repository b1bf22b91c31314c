package io.towline.broker;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableSet;

import io.towline.broker.directory.DataDirectory;
import io.towline.broker.directory.LogDirectories;
import io.towline.broker.partition.ExpectedElections;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.Replicas;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.FullDirectories;
import io.towline.storage.space.SpaceStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides which directories the next heartbeat reports as full. The controller then moves their
 * leaderships. One of release 0.4.0 asks for no handover, so beside it a directory's first report
 * waits until its ISRs have every {@code acks=1} record. It belongs to the heartbeat thread.
 */
final class FullDirectoryReporter {
  /** An election that the last report has caused arrives within a default session. */
  private static final long ELECTION_TIMEOUT_MS = 9_000;

  private final LogDirectories directories;
  private final Replicas replicas;
  private Set<Uuid> reportedIds = Set.of();

  /** By directory, when the last election that its report may cause has arrived. */
  private final Map<DataDirectory, Long> electionEndsMs = new HashMap<>();

  FullDirectoryReporter(LogDirectories directories, Replicas replicas) {
    this.directories = directories;
    this.replicas = replicas;
  }

  FullDirectories createReport() {
    List<DataDirectory> full =
        directories.getOnline().stream().filter(FullDirectoryReporter::isFull).toList();
    Set<Uuid> fullIds = listIds(full);
    if (!full.isEmpty()
        && !PeerCapabilities.hasOnlyHandoverControllers(
            replicas.getBroker().getImage().cluster())) {
      expectElections(full);
      if (!reportedIds.containsAll(fullIds) && replicas.hasBacklogBeforeElection()) {
        fullIds = fullIds.stream().filter(reportedIds::contains).collect(toUnmodifiableSet());
      }
    }
    reportedIds = fullIds;
    return new FullDirectories(fullIds);
  }

  private void expectElections(List<DataDirectory> full) {
    LocalBroker broker = replicas.getBroker();
    long nowMs = broker.getScheduler().getNowMs();
    full.forEach(directory -> electionEndsMs.put(directory, nowMs + ELECTION_TIMEOUT_MS));
    electionEndsMs.values().removeIf(endMs -> endMs <= nowMs);
    broker.expectElections(
        new ExpectedElections(
            new FullDirectories(listIds(electionEndsMs.keySet())),
            electionEndsMs.keySet().stream()
                .map(directory -> requireNonNull(directory.store()))
                .collect(toUnmodifiableSet()),
            nowMs + ELECTION_TIMEOUT_MS));
  }

  private static Set<Uuid> listIds(Collection<DataDirectory> listed) {
    return listed.stream().map(DataDirectory::id).collect(toUnmodifiableSet());
  }

  private static boolean isFull(DataDirectory directory) {
    return requireNonNull(directory.store()).getSpace().getStatus().level()
        == SpaceStatus.Level.FULL;
  }
}
