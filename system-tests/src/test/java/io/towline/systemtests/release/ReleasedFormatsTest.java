package io.towline.systemtests.release;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the archive of each {@link FormatExample}, whose name is VERSION-EXAMPLE.zip. */
class ReleasedFormatsTest {
  private static final Path ARCHIVE_DIRECTORY = ReleasedData.ARCHIVE_DIRECTORY.resolve("formats");

  /** The system property that has an installed earlier release write, not the current build. */
  private static final String EARLIER_RELEASE_PROPERTY = "earlierRelease";

  /** The system property with a regular expression for the examples to write. */
  private static final String EXAMPLES_PROPERTY = "examples";

  private static final Map<String, FormatExample> EXAMPLES =
      Map.ofEntries(
          Map.entry("missing-batches", new MissingBatchesExample()),
          Map.entry("evicted-producers", new EvictedProducersExample()),
          Map.entry("regained-partition", new RegainedPartitionExample()),
          Map.entry("broker-exit", new BrokerExitExample()),
          Map.entry("blocked-epochs", new BlockedEpochsExample()),
          Map.entry("matched-epochs", new MatchedEpochsExample()),
          Map.entry("start-state-offset", new StartStateOffsetExample()),
          Map.entry("handover-request", new HandoverRequestExample()),
          Map.entry("backlog-mark", new BacklogMarkExample()),
          Map.entry("compacted-checksums", new CompactedChecksumsExample()),
          Map.entry("share-epochs", new ShareEpochsExample()),
          Map.entry("controller-placeholder", new ControllerPlaceholderExample()));

  @TempDir Path directory;

  @ParameterizedTest
  @MethodSource("listArchiveNames")
  void actsOnTheFormatThatAReleaseWrote(String archiveName) throws Exception {
    FormatExample example = EXAMPLES.get(parseExampleName(archiveName));
    try (Cluster cluster = example.describeCluster(directory).format()) {
      Archives.replaceData(cluster, ARCHIVE_DIRECTORY.resolve(archiveName));
      example.assertStoredFormat(cluster);
      example.assertBehavior(cluster);
    }
  }

  @ParameterizedTest(allowZeroInvocations = true)
  @MethodSource("listExamplesWithoutArchive")
  @EnabledIfSystemProperty(named = Archives.RELEASE_PROPERTY, matches = ".+")
  void archivesTheDataOfANewRelease(String exampleName) throws Exception {
    String version = System.getProperty(Archives.RELEASE_PROPERTY);
    String archiveName = version + "-" + exampleName + ".zip";
    FormatExample example = EXAMPLES.get(exampleName);
    ClusterBuilder builder = example.describeCluster(directory.resolve("writer"));
    if (Boolean.getBoolean(EARLIER_RELEASE_PROPERTY)) {
      builder.setLauncher(EarlierReleases.requireLauncher(version));
    }
    try (Cluster cluster = builder.start()) {
      example.writeData(cluster);
      cluster.getNodes().stream().filter(Node::isStarted).forEach(Node::kill);
      example.assertStoredFormat(cluster);
      var sourcesByTarget = new TreeMap<Path, Path>();
      cluster
          .getNodes()
          .forEach(node -> sourcesByTarget.put(node.getDataDirectory(), node.getDataDirectory()));
      Archives.writeArchive(cluster, ARCHIVE_DIRECTORY.resolve(archiveName), sourcesByTarget);
    }
    actsOnTheFormatThatAReleaseWrote(archiveName);
  }

  static List<String> listArchiveNames() throws IOException {
    return Archives.listNames(ARCHIVE_DIRECTORY);
  }

  static List<String> listExamplesWithoutArchive() throws IOException {
    List<String> archivedNames =
        listArchiveNames().stream().map(ReleasedFormatsTest::parseExampleName).toList();
    return EXAMPLES.keySet().stream()
        .filter(name -> !archivedNames.contains(name))
        .filter(name -> name.matches(System.getProperty(EXAMPLES_PROPERTY, ".*")))
        .sorted()
        .toList();
  }

  private static String parseExampleName(String archiveName) {
    return archiveName.substring(archiveName.indexOf('-') + 1, archiveName.lastIndexOf('.'));
  }
}
