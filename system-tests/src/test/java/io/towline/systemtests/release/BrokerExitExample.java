package io.towline.systemtests.release;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;

/** The key {@code towline.exited.102}: the broker with a topic's only replica was killed. */
final class BrokerExitExample implements FormatExample {
  private static final String KEY = "towline.exited.102";

  @Override
  public void writeData(Cluster cluster) throws Exception {
    cluster.createTopics(new NewTopic(TOPIC, Map.of(0, List.of(102))));
    cluster.getNode(102).kill();
    cluster.waitUntil(KEY, () -> StoredData.hasConfig(cluster, KEY));
    cluster.getNode(101).terminate();
  }

  @Override
  public void assertStoredFormat(Cluster cluster) throws Exception {
    assertThat(StoredData.hasConfig(cluster, KEY)).isTrue();
  }

  /** Without a proven exit, the deleted name would be blocked until broker 102 returns. */
  @Override
  public void assertBehavior(Cluster cluster) throws Exception {
    cluster.getControllers().forEach(Node::start);
    cluster.getNode(101).start();
    cluster.waitUntilServing();

    cluster.deleteTopic(TOPIC);
    cluster.createTopics(new NewTopic(TOPIC, Map.of(0, List.of(101))));

    ExampleRecords.waitForLeader(cluster, 101, 1);
  }
}
