package io.towline.server.inspect;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/** The checks of {@code towline preflight} on a node's disks. */
final class DiskChecks {
  private static final long MIB = 1 << 20;
  private static final long MIN_FREE_BYTES = 1024 * MIB;
  private static final int SYNC_COUNT = 50;
  private static final int SYNC_SIZE_BYTES = 4096;
  private static final double SLOW_SYNC_MS = 10;

  private DiskChecks() {}

  static void checkSpace(Path directory, Findings findings) throws IOException {
    long freeBytes = Files.getFileStore(directory).getUsableSpace();
    String text = "%s has %,d MiB free".formatted(directory, freeBytes / MIB);
    if (freeBytes < MIN_FREE_BYTES) {
      findings.reportFailure(
          text
              + "; free at least %,d MiB for a segment and snapshots"
                  .formatted(MIN_FREE_BYTES / MIB));
    } else {
      findings.reportSuccess(text);
    }
  }

  /**
   * Writes only to a file that is unlinked as it is opened, so the directory's contents stay as
   * they are.
   */
  static void measureSync(Path directory, Findings findings) throws IOException {
    double[] latenciesMs = new double[SYNC_COUNT];
    try (var file =
        FileChannel.open(
            directory.resolve("preflight-" + ProcessHandle.current().pid()),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      for (int index = 0; index < SYNC_COUNT; index++) {
        long startNanos = System.nanoTime();
        file.write(ByteBuffer.allocate(SYNC_SIZE_BYTES));
        file.force(false);
        latenciesMs[index] = (System.nanoTime() - startNanos) / 1e6;
      }
    }
    Arrays.sort(latenciesMs);
    double medianMs = latenciesMs[SYNC_COUNT / 2];
    String text =
        "fdatasync in %s takes %.2f ms (median), %.2f ms at most"
            .formatted(directory, medianMs, latenciesMs[SYNC_COUNT - 1]);
    if (medianMs > SLOW_SYNC_MS) {
      findings.reportWarning(text + "; every commit waits for it, so use a faster disk");
    } else {
      findings.reportSuccess(text);
    }
  }
}
