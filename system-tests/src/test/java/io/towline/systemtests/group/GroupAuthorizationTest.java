package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.testkit.Cluster;
import io.towline.testkit.Security;
import io.towline.testkit.Waits;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupAuthorizationTest {
  @TempDir Path directory;

  @Test
  void requiresAclsOnTheGroupEachTopicAndTheTransactionalId() throws Exception {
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

      allowOperation(cluster, ResourceType.GROUP, AclOperation.READ);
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

      allowOperation(cluster, ResourceType.TOPIC, AclOperation.READ);
      List<String> values = group.sendValues("order");
      String login =
          "sasl.jaas.config="
              + cluster.buildClientProperties(Security.APPLICATION_USER).get("sasl.jaas.config");
      try (var consumer = PollingConsumer.start(group, login, "group.protocol=consumer")) {
        group.waitUntilCommitted();
        assertThat(consumer.values)
            .containsExactlyInAnyOrderElementsOf(values.subList(1, values.size()));
      }
      checkTransactionalId(group, application, login);
    }
  }

  private static void checkTransactionalId(GroupFixture group, Admin application, String login)
      throws Exception {
    Cluster cluster = group.cluster();
    group.createTransactionalProducer().close();
    assertThat(application.listTransactions().all().get()).isEmpty();
    assertThatThrownBy(() -> application.describeTransactions(List.of("orders")).all().get())
        .hasCauseInstanceOf(TransactionalIdAuthorizationException.class);

    allowOperation(cluster, ResourceType.TRANSACTIONAL_ID, AclOperation.DESCRIBE);
    cluster.waitUntil("the ACL", () -> application.listTransactions().all().get().size() == 1);
    assertThatThrownBy(() -> group.createTransactionalProducer(login))
        .isInstanceOf(TransactionalIdAuthorizationException.class);

    allowOperation(cluster, ResourceType.TRANSACTIONAL_ID, AclOperation.WRITE);
    try (var producer =
            Waits.retryUntilSuccess("the ACL", () -> group.createTransactionalProducer(login));
        var other = group.createConsumer("group.id=other")) {
      producer.beginTransaction();
      assertThatThrownBy(() ->
              producer.sendOffsetsToTransaction(
                  Map.of(new TopicPartition("orders", 0), new OffsetAndMetadata(1)),
                  other.groupMetadata()))
          .isInstanceOf(GroupAuthorizationException.class);
      producer.abortTransaction();
      assertThatThrownBy(() -> TransactionTest.beginTransaction(group, producer, "denied"))
          .hasRootCauseInstanceOf(TopicAuthorizationException.class);
      producer.abortTransaction();
    }

    allowOperation(cluster, ResourceType.TOPIC, AclOperation.WRITE);
    List<String> committed =
        Waits.retryUntilSuccess(
            "the ACL",
            () -> {
              try (var producer = group.createTransactionalProducer(login)) {
                List<String> values = TransactionTest.beginTransaction(group, producer, "allowed");
                producer.commitTransaction();
                return values;
              }
            });
    assertThat(group.readCommittedRecords()).map(ConsumerRecord::value).containsAll(committed);
  }

  private static void allowOperation(Cluster cluster, ResourceType type, AclOperation operation)
      throws Exception {
    var entry =
        new AccessControlEntry(
            "User:" + Security.APPLICATION_USER, "*", operation, AclPermissionType.ALLOW);
    cluster.createAcls(
        List.of(new AclBinding(new ResourcePattern(type, "orders", PatternType.LITERAL), entry)));
  }
}
