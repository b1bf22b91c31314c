package io.towline.systemtests.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.ControllerRegistrationRequest;
import io.towline.protocol.message.cluster.UnregisterControllerRequest;
import io.towline.protocol.metadata.SupportedFeature;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;

/** The placeholder of an unregistered controller that supported no later metadata.version. */
final class ControllerPlaceholderExample implements FormatExample {
  private static final int REMOVED_ID = 9;
  private static final String FEATURE = "metadata.version";

  /** 4.0-IV3, which has no record that unregisters a controller. */
  private static final short STORED_LEVEL = 25;

  @Override
  public ClusterBuilder describeCluster(Path directory) {
    return ReleasedData.describeCluster(directory).addFormatArguments("--release-version", "4.0");
  }

  @Override
  public void writeData(Cluster cluster) throws Exception {
    var features = List.of(new SupportedFeature(FEATURE, STORED_LEVEL, STORED_LEVEL));
    var registration =
        new ControllerRegistrationRequest(REMOVED_ID, new Uuid(7, 7), false, List.of(), features);
    try (var connection = new WireConnection(cluster.getControllers().getFirst())) {
      assertThat(connection.send(registration, 0).errorCode()).isZero();
      assertThat(connection.send(new UnregisterControllerRequest(REMOVED_ID), 0).errorCode())
          .isZero();
    }
    cluster.getNodes().reversed().forEach(Node::terminate);
  }

  @Override
  public void assertStoredFormat(Cluster cluster) throws Exception {
    JsonNode placeholder =
        StoredData.readMetadataRecords(cluster, "RegisterControllerRecord").getLast();
    assertThat(placeholder.path("controllerId").asInt()).isEqualTo(REMOVED_ID);
    assertThat(placeholder.path("endPoints")).isEmpty();
    assertThat(placeholder.findValuesAsText("name")).contains("towline.peer.version");
  }

  /** The replaced registration would refuse the next level. */
  @Override
  public void assertBehavior(Cluster cluster) throws Exception {
    cluster.getNodes().forEach(Node::start);
    cluster.waitUntilServing();
    var update = new FeatureUpdate((short) (STORED_LEVEL + 1), FeatureUpdate.UpgradeType.UPGRADE);

    AdminOperations.applyChange(() ->
        cluster
            .getAdmin()
            .updateFeatures(Map.of(FEATURE, update), new UpdateFeaturesOptions())
            .all());

    JsonNode change = StoredData.readMetadataRecords(cluster, "FeatureLevelRecord").getLast();
    assertThat(change.path("featureLevel").asInt()).isEqualTo(STORED_LEVEL + 1);
  }
}
