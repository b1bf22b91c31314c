package io.towline.systemtests.broker;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.systemtests.differential.MetadataFiles;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DirectoryUpgradeTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"TOWLINE", "STOCK_4_4"})
  void runningBrokerReportsItsDirectoriesAfterAnUpgrade(Distribution controller) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, controller)
            .addBrokers(1, Distribution.TOWLINE)
            .addFormatArguments("--release-version", "3.6")
            .start()) {
      cluster.createTopics(new NewTopic("events", 1, (short) 1));
      var identity = new Properties();
      try (Reader reader =
          Files.newBufferedReader(
              cluster.getBrokers().getFirst().getDataDirectory().resolve("meta.properties"))) {
        identity.load(reader);
      }
      String directoryId = identity.getProperty("directory.id");

      var upgrade =
          new FeatureUpdate(MetadataVersion.V3_9_IV0.level(), FeatureUpdate.UpgradeType.UPGRADE);
      cluster.getAdmin().updateFeatures(Map.of("metadata.version", upgrade)).all().get();

      for (String type : List.of("RegisterBrokerRecord", "PartitionRecord")) {
        cluster.waitUntil(
            "a %s with directory %s".formatted(type, directoryId),
            () ->
                MetadataFiles.replayLog(cluster.getControllers().getFirst(), Long.MAX_VALUE)
                    .stream()
                    .anyMatch(line -> line.contains(type) && line.contains(directoryId)));
      }
      cluster.requireNoCrash();
    }
  }
}
