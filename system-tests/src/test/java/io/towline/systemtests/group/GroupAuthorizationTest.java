package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.testkit.Cluster;
import io.towline.testkit.Security;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupAuthorizationTest {
  @TempDir Path directory;

  @Test
  void requiresAclsOnTheGroupAndOnEachTopic() throws Exception {
    try (Cluster cluster = GroupFixture.describeCluster(directory).enableSecurity().start();
        Admin application =
            Admin.create(Map.copyOf(cluster.buildClientProperties(Security.APPLICATION_USER)))) {
      var group = GroupFixture.create(cluster, "orders");
      Map<TopicPartition, OffsetAndMetadata> offsets =
          Map.of(new TopicPartition("orders", 0), new OffsetAndMetadata(1));
      cluster.getAdmin().alterConsumerGroupOffsets("orders", offsets).all().get();
      assertThat(application.listGroups().all().get()).isEmpty();
      assertThatThrownBy(() -> application.listConsumerGroupOffsets("orders").all().get())
          .hasCauseInstanceOf(GroupAuthorizationException.class);

      allowRead(cluster, ResourceType.GROUP);
      cluster.waitUntil(
          "the group ACL",
          () ->
              application
                  .listConsumerGroupOffsets("orders")
                  .partitionsToOffsetAndMetadata()
                  .get()
                  .isEmpty());
      assertThat(application.listGroups().all().get())
          .map(GroupListing::groupId)
          .containsExactly("orders");
      assertThatThrownBy(() -> application.alterConsumerGroupOffsets("orders", offsets).all().get())
          .hasCauseInstanceOf(TopicAuthorizationException.class);
      assertThatThrownBy(() -> application.deleteConsumerGroups(List.of("orders")).all().get())
          .hasCauseInstanceOf(GroupAuthorizationException.class);

      allowRead(cluster, ResourceType.TOPIC);
      List<String> values = group.sendValues("order");
      String login =
          "sasl.jaas.config="
              + cluster.buildClientProperties(Security.APPLICATION_USER).get("sasl.jaas.config");
      try (var consumer = PollingConsumer.start(group, login, "group.protocol=consumer")) {
        group.waitUntilCommitted();
        assertThat(consumer.values)
            .containsExactlyInAnyOrderElementsOf(values.subList(1, values.size()));
      }
    }
  }

  private static void allowRead(Cluster cluster, ResourceType type) throws Exception {
    var entry =
        new AccessControlEntry(
            "User:" + Security.APPLICATION_USER, "*", AclOperation.READ, AclPermissionType.ALLOW);
    cluster
        .getAdmin()
        .createAcls(
            List.of(
                new AclBinding(new ResourcePattern(type, "orders", PatternType.LITERAL), entry)))
        .all()
        .get();
    cluster.waitUntilCaughtUp();
  }
}
