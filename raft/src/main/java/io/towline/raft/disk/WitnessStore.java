package io.towline.raft.disk;

import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.Witness;
import io.towline.storage.disk.Disk;
import io.towline.storage.witness.WitnessBinding;
import io.towline.storage.witness.WitnessLocation;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A voter's witness, and the marker of an incomplete log. The marker is in the metadata directory,
 * because a reboot that erases the witness must not make that log count as intact.
 */
final class WitnessStore implements Closeable {
  private final Disk disk;
  private final WitnessBinding binding;
  private final WitnessFile file;
  private final Path markerFile;
  private boolean isMarked;

  WitnessStore(Disk disk, WitnessLocation location, RaftConfig config) throws IOException {
    this.disk = disk;
    binding = new WitnessBinding(disk, location, config.localKey().directoryId(), "witness");
    file = new WitnessFile(disk, binding.getFile(), config.clusterId());
    markerFile = location.dataDirectory().resolve("towline-incomplete");
    isMarked = disk.exists(markerFile);
  }

  /** Returns the witness, or null. It is CURRENT only if it has seen every run of the directory. */
  @Nullable Witness read() throws IOException {
    Witness witness = file.read();
    if (isMarked) {
      return witness == null ? Witness.INCOMPLETE : witness.withStatus(Witness.Status.INCOMPLETE);
    }
    return witness == null || binding.isTrusted() || witness.status() == Witness.Status.INCOMPLETE
        ? witness
        : witness.withStatus(Witness.Status.UNVERIFIED);
  }

  /** Returns whether the witness has seen every run of the directory. */
  boolean isTrusted() {
    return binding.isTrusted();
  }

  /** Stores the witness with which this run begins, or none, and makes later starts trust that. */
  void beginRun(@Nullable Witness witness) throws IOException {
    if (witness == null) {
      file.delete();
      removeMarker();
    } else {
      write(witness);
    }
    binding.bind();
  }

  void write(Witness witness) throws IOException {
    if (witness.status() == Witness.Status.INCOMPLETE && !isMarked) {
      disk.replace(markerFile, new byte[0]);
      isMarked = true;
    }
    file.write(witness);
    if (witness.status() == Witness.Status.CURRENT) {
      removeMarker();
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void removeMarker() throws IOException {
    if (isMarked) {
      isMarked = false;
      disk.delete(markerFile);
      disk.syncDirectory(Disk.getParent(markerFile));
    }
  }
}
