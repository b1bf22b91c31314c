package io.towline.systemtests.replica;

import static java.util.Objects.requireNonNull;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A copy of a node's whole directory, which includes its {@code towline.witness.dir}. */
record VolumeSnapshot(Node node, Path copy) {
  /** The node must be stopped or paused. */
  static VolumeSnapshot create(Node node) throws IOException {
    Path copy =
        Files.createTempDirectory(requireNonNull(node.getDirectory().getParent()), "snapshot");
    ChildProcess.run(
            new ProcessBuilder("cp", "-aT", node.getDirectory().toString(), copy.toString()),
            node.getDirectory())
        .requireSuccess();
    return new VolumeSnapshot(node, copy);
  }

  /** Restores the stopped node's volume, and reboots its host. */
  void restore() throws IOException {
    for (String name : List.of("data", "witness")) {
      if (Files.exists(copy.resolve(name))) {
        Files.move(node.getDirectory().resolve(name), copy.resolve("replaced-" + name));
        Files.move(copy.resolve(name), node.getDirectory().resolve(name));
      }
    }
    node.deleteMemoryWitnesses();
  }
}
