package io.towline.server.inspect;

import io.towline.config.ConfigException;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.disk.MetadataPaths;
import io.towline.raft.disk.SnapshotReader;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.RemoteLogReader;
import io.towline.server.client.RequestException;
import io.towline.server.client.Retry;
import io.towline.server.exit.CommandException;
import io.towline.storage.disk.LocalDisk;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code towline log dump}. */
@Command(
    name = "dump",
    description = {
      "Prints metadata records as JSON lines, with secrets hidden.",
      "It reads a quorum, starting with its snapshot, or files, which a running node may hold and whose tail may be uncommitted."
    },
    footer = {
      "",
      "Examples:",
      "  towline log dump /var/lib/towline/data",
      "  towline log dump --bootstrap-controller controller-1:9093 --follow --skip-no-ops"
    })
public final class LogDumpCommand implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Mixin private QuorumOptions quorumOptions = new QuorumOptions();

  @Parameters(
      paramLabel = "PATH",
      description =
          "A metadata directory, a .log segment or a .checkpoint snapshot. Default: the running quorum.")
  private List<Path> paths = new ArrayList<>();

  @Option(names = "--follow", description = "Keep printing records as the quorum commits them.")
  private boolean follows;

  @Option(
      names = "--skip-no-ops",
      description = "Leave out the records that an idle leader writes.")
  private boolean skipsNoOps;

  @Override
  public Integer call() throws IOException {
    if (follows && !paths.isEmpty()) {
      throw new ConfigException("--follow reads from a running quorum; leave out PATH.");
    }
    var output = new PrintWriter(System.out, false, StandardCharsets.UTF_8);
    try {
      var printer = new RecordPrinter(output, skipsNoOps);
      if (paths.isEmpty()) {
        dumpQuorum(printer, output);
      }
      for (Path path : paths) {
        dumpPath(printer, path);
      }
    } finally {
      output.flush();
    }
    return 0;
  }

  private static void dumpPath(RecordPrinter printer, Path path) throws IOException {
    if (Files.notExists(path)) {
      throw new ConfigException(path + ": no such file or directory");
    }
    for (Path file : Files.isDirectory(path) ? listSegments(path) : List.of(path)) {
      try {
        if (file.toString().endsWith(".checkpoint")) {
          SnapshotReader.forEachBatch(
              LocalDisk.INSTANCE, file, batch -> printer.printBatch(batch, true));
        } else if (file.toString().endsWith(".log")) {
          // A running node's segment ends with an incomplete batch or preallocated space, which
          // split leaves out.
          for (RecordBatch batch :
              RecordBatch.split(ByteBuffer.wrap(LocalDisk.INSTANCE.readAll(file)))) {
            batch.ensureValid();
            printer.printBatch(batch, false);
          }
        } else {
          throw new ConfigException(
              file + ": expected a directory, a .log file or a .checkpoint file");
        }
      } catch (MalformedInputException e) {
        throw new CommandException(
            "%s is damaged or not a metadata file: %s".formatted(file, e.getMessage()));
      }
    }
  }

  /** Returns the segments of a node's directory or of its partition directory, oldest first. */
  private static List<Path> listSegments(Path directory) throws IOException {
    Path nested = MetadataPaths.getPartitionDirectory(directory);
    List<Path> segments =
        LocalDisk.INSTANCE.list(Files.isDirectory(nested) ? nested : directory).stream()
            .filter(file -> file.toString().endsWith(".log"))
            .toList();
    if (segments.isEmpty()) {
      throw new CommandException(directory + " has no metadata log segment.");
    }
    return segments;
  }

  private void dumpQuorum(RecordPrinter printer, PrintWriter output) throws IOException {
    try (QuorumClient quorum = quorumOptions.connect()) {
      var log = new RemoteLogReader(quorum, printer);
      log.readToHighWatermark();
      // checkError flushes, and ends the loop when the reader of a pipe has gone.
      while (follows && !output.checkError()) {
        Retry.sleep(POLL_INTERVAL);
        try {
          log.readToHighWatermark();
        } catch (RequestException e) {
          System.err.println(e.getMessage());
        }
      }
    }
  }
}
