package io.towline.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.metadata.ConfigResource;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.BrokerRegistrationRequest;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.TopicRecord;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownMixedClusterBugsTest {
  private static final String MIN_ISR_KEY = "min.insync.replicas";

  /** Its brokers register as stock's do: without leases and without the handover feature. */
  private final ControllerFixture controller = new ControllerFixture().startBrokers(1, 2, 3);

  // journal/bugs/replication/R-009-acks-one-backlog.md
  @Test
  void removalOfALeaderWithoutTheHandoverFeatureKeepsItsBacklog() {
    controller.createTopic("a", 1, 2, 3);
    scriptBacklogOfBrokerOne();

    controller.reassignPartition("a", 2, 3);
    int leaderId = controller.getPartition("a").leader();

    assertThatThrownBy(() -> assertThat(leaderId).isNotIn(2, 3)).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/replication/R-031-shutdown-elects-eligible-replica.md
  @Test
  void shutdownOfALeaderThatReportsNoBacklogKeepsItsBacklog() {
    controller.createTopic("a", 1, 2, 3);
    controller.killBrokers(3, 2);
    controller.restartBrokerCleanly(2);
    controller.restartBrokerCleanly(3);
    scriptBacklogOfBrokerOne();
    assertThat(controller.getPartition("a").isr()).containsExactly(1);

    controller.call(controller.beginHeartbeat(1).setWantShutDown(true).build());
    int leaderId = controller.getPartition("a").leader();

    assertThatThrownBy(() -> assertThat(leaderId).isNotIn(2, 3)).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/replication/R-007-automatic-minimum-isr.md
  @Test
  void thirdReplicaDeletesTheMinimumIsrOfARuleThatWasDisabledBeforeTheUpgrade() {
    controller.createTopic("a", 1, 2);
    String ruleKey = BrokerConfigs.TWO_REPLICA_MIN_ISR_ENABLE;
    controller.startNewEpoch(
        new ConfigRecord(ConfigResource.BROKER, "", ruleKey, "true"),
        new ConfigRecord(ConfigResource.TOPIC, "a", MIN_ISR_KEY, "1"),
        new ConfigRecord(ConfigResource.BROKER, "", MIN_ISR_KEY, "2"),
        new ConfigRecord(ConfigResource.BROKER, "", ruleKey, null));

    controller.reassignPartition("a", 1, 2, 3);
    assertThat(controller.getPartition("a").replicas()).hasSize(3);
    String minIsr =
        controller.getImage().configs().get(ConfigResource.ofTopic("a")).get(MIN_ISR_KEY);

    assertThatThrownBy(() -> assertThat(minIsr).isNull()).isInstanceOf(AssertionError.class);
  }

  // journal/checks/leads-elections.md, U-11
  @Test
  void delayedRegistrationOfAStockBrokerDoesNotReplaceALaterOne() {
    controller.killBrokers(1);
    BrokerRegistrationRequest delayed = controller.beginRegistration(1).build();
    BrokerRegistrationRequest successor = controller.beginRegistration(1).build();
    assertThat(controller.call(successor).errorCode()).isZero();

    controller.call(delayed);
    Uuid incarnationId = controller.getBroker(1).incarnationId();

    assertThatThrownBy(() -> assertThat(incarnationId).isEqualTo(successor.incarnationId()))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bugs/replication/R-043-orphaned-topic-configs.md
  @Test
  void topicThatAStockControllerCreatesInheritsNoConfig() {
    var builder = controller.getImage().toBuilder();
    builder.replay(new ConfigRecord(ConfigResource.TOPIC, "a", "retention.ms", "1000"));

    builder.replay(new TopicRecord("a", new Uuid(3, 4)));
    var configs = builder.configs().get(ConfigResource.ofTopic("a"));

    assertThatThrownBy(() -> assertThat(configs).isEmpty()).isInstanceOf(AssertionError.class);
  }

  // journal/bugs/replication/R-044-deferred-election-at-handover.md
  @Test
  void stockSuccessorOfACrashedControllerInheritsALeader() {
    DeferredElectionTest.deferElectionOfBrokerOne(controller);
    int leaderId = controller.getPartition("a").leader();

    assertThatThrownBy(() -> assertThat(leaderId).isOne()).isInstanceOf(AssertionError.class);
  }

  /** Only broker 1 has offset 1, which is above the high watermark. */
  private void scriptBacklogOfBrokerOne() {
    controller.brokerLogs.setLog(1, 0, 1, 0, 0);
    controller.brokerLogs.setLog(2, 0, 1, 0);
    controller.brokerLogs.setLog(3, 0, 1, 0);
  }
}
