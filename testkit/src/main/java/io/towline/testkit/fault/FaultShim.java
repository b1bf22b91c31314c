package io.towline.testkit.fault;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Path;
import java.util.Map;

/** The preloaded library, {@code fault-shim.c}, that injects network and disk faults. */
public final class FaultShim {
  private final Path library;

  /** Compiles the library into {@code directory} with the system's C compiler. */
  FaultShim(Path directory) {
    library = directory.resolve("fault-shim.so");
    Path source = Distribution.getRepositoryRoot().resolve("testkit/src/main/c/fault-shim.c");
    ChildProcess.run(
            new ProcessBuilder(
                "cc",
                "-shared",
                "-fPIC",
                "-Wall",
                "-o",
                library.toString(),
                source.toString(),
                "-ldl"),
            directory)
        .requireSuccess();
  }

  public static boolean isCompilerInstalled() {
    return ChildProcess.isOnPath("cc");
  }

  /** Returns the loopback address to which the connections of {@code source} are rerouted. */
  static String getProxyHost(Node source) {
    return "127.0.1." + source.getId();
  }

  /** Returns the file that blocks the syncs of {@code node} while it exists. */
  public static Path getStallFile(Node node) {
    return node.getDirectory().resolve("disk-stalled");
  }

  /** Returns the file whose content, while it exists, is the delay of each sync in milliseconds. */
  public static Path getDelayFile(Node node) {
    return node.getDirectory().resolve("disk-delay-ms");
  }

  /** Returns the file that fails the writes of {@code node} with ENOSPC while it exists. */
  public static Path getFullVolumeFile(Node node) {
    return node.getDirectory().resolve("disk-full");
  }

  /** Loads the library into every later process of {@code node}. */
  void install(Node node) {
    node.setCommandEditor(command ->
        command
            .environment()
            .putAll(
                Map.of(
                    "LD_PRELOAD",
                    library.toString(),
                    "FAULT_PROXY_HOST",
                    getProxyHost(node),
                    "FAULT_DELAY_FILE",
                    getDelayFile(node).toString(),
                    "FAULT_FULL_FILE",
                    getFullVolumeFile(node).toString(),
                    "FAULT_STALL_FILE",
                    getStallFile(node).toString())));
  }
}
