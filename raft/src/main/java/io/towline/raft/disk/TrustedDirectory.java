package io.towline.raft.disk;

import io.towline.config.ConfigException;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.io.DiskWorker;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.core.io.WitnessCheck;
import io.towline.raft.core.model.LogMark;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.Witness;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.util.List;

/** Records an operator's statement that a stopped voter's directory is its latest one. */
public final class TrustedDirectory {
  private TrustedDirectory() {}

  /**
   * Writes a current witness for the directory, and returns the directory's state.
   *
   * @throws ConfigException if the log is empty or known to be incomplete
   */
  public static StoredState markAsCurrent(
      Disk disk, DirectoryConfig directoryConfig, RaftConfig config) throws IOException {
    try (var directory = MetadataDirectory.open(disk, directoryConfig, config)) {
      StoredState stored = directory.storedState();
      Witness.Status status = WitnessCheck.getRecoveryStatus(stored);
      if (stored.log().endOffset() == 0 || status == Witness.Status.INCOMPLETE) {
        throw new ConfigException(
            "%s cannot be trusted: its log is empty or has lost records (endOffset=%d, status=%s). Start the other voters, or see towline quorum recover."
                .formatted(directoryConfig.metadataDirectory(), stored.log().endOffset(), status));
      }
      new DiskWorker(directory, stored, /* canVote= */ true)
          .execute(List.of(new DiskTask.SetWitnessStatus(Witness.Status.CURRENT)));
      LogMarkFiles.write(
          disk, directoryConfig.getPartitionDirectory(), LogMark.TRUSTED_END, stored.log().end());
      return stored;
    }
  }
}
