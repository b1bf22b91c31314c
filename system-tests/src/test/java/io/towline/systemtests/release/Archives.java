package io.towline.systemtests.release;

import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.apache.kafka.common.utils.Utils;

/** Writes and extracts ZIP files whose names are relative to a cluster's directory. */
final class Archives {
  /** The system property with the version under which the current build's data is archived. */
  static final String RELEASE_PROPERTY = "newRelease";

  private Archives() {}

  static List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.endsWith(".zip"))
          .sorted()
          .toList();
    }
  }

  /**
   * Writes {@code archive}, which must not exist.
   *
   * @param sourcesByTarget for each directory of the cluster, the directory that has its files
   */
  static void writeArchive(Cluster cluster, Path archive, Map<Path, Path> sourcesByTarget)
      throws IOException {
    try (var zip =
        new ZipOutputStream(Files.newOutputStream(archive, StandardOpenOption.CREATE_NEW))) {
      for (var entry : sourcesByTarget.entrySet()) {
        Path target = cluster.getDirectory().relativize(entry.getKey());
        Path source = entry.getValue();
        try (Stream<Path> paths = Files.walk(source)) {
          for (Path file : paths.filter(Archives::isArchived).sorted().toList()) {
            zip.putNextEntry(new ZipEntry(target.resolve(source.relativize(file)).toString()));
            Files.copy(file, zip);
          }
        }
      }
    }
  }

  /** Replaces the data and the witnesses of the stopped nodes. */
  static void replaceData(Cluster cluster, Path archive) throws IOException {
    for (Node node : cluster.getNodes()) {
      Utils.delete(node.getDataDirectory().toFile());
      Utils.delete(getWitnessDirectory(node).toFile());
    }
    try (var zip = new ZipInputStream(Files.newInputStream(archive))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path file = cluster.getDirectory().resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(zip, file);
      }
    }
  }

  /** The ballast files have no meaning, and a start recreates them. */
  private static boolean isArchived(Path path) {
    return Files.isRegularFile(path) && !path.toFile().getName().startsWith("towline-ballast");
  }

  static Path getWitnessDirectory(Node node) {
    return node.getDirectory().resolve("witness");
  }
}
