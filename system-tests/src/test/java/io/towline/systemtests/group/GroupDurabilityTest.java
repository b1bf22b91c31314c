package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.GroupCoordinator;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("smoke")
class GroupDurabilityTest {
  @TempDir Path directory;

  @Test
  void keepsOffsetsAndMembersWhenEveryBrokerIsKilled() throws Exception {
    try (Cluster cluster = GroupFixture.describeCluster(directory).start()) {
      var classic = GroupFixture.create(cluster, "classic");
      var modern = GroupFixture.create(cluster, "modern");
      try (var classicMember = PollingConsumer.start(classic);
          var modernMember = PollingConsumer.start(modern, "group.protocol=consumer")) {
        var expected = new ArrayList<String>();
        var memberIds = new HashSet<String>();
        for (String round : List.of("before", "after")) {
          classic.sendValues(round);
          expected.addAll(modern.sendValues(round));
          for (GroupFixture group : List.of(classic, modern)) {
            group.waitUntilCommitted();
            group.describeGroup().members().forEach(member -> memberIds.add(member.consumerId()));
          }
          if (round.equals("before")) {
            cluster.getBrokers().forEach(Node::kill);
            cluster.getBrokers().forEach(Node::start);
            cluster.waitUntilServing();
          }
        }
        assertThat(memberIds).hasSize(2);
        assertThat(classicMember.values).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(modernMember.values).containsExactlyInAnyOrderElementsOf(expected);
      }
      Node broker = cluster.getBrokers().getFirst();
      broker.terminate();
      assertThat(dumpWithStockDecoder(broker, "classic"))
          .contains("\"protocolType\":\"consumer\"", "\"offset\":10")
          .doesNotContain("Error");
      assertThat(dumpWithStockDecoder(broker, "modern"))
          .contains(
              "\"subscribedTopicNames\":[\"modern\"]",
              "\"assignmentEpochs\"",
              "\"assignmentEpoch\"")
          .doesNotContain("Error");
    }
  }

  private String dumpWithStockDecoder(Node broker, String groupId) {
    Path segment =
        broker
            .getDataDirectory()
            .resolve(
                GroupCoordinator.TOPIC + "-" + GroupCoordinator.getPartitionIndex(groupId, 50),
                "00000000000000000000.log");
    return ChildProcess.run(
            Distribution.STOCK_4_4.createCommand(
                "dump-log", "--offsets-decoder", "--files", segment.toString()),
            directory)
        .requireSuccess();
  }
}
