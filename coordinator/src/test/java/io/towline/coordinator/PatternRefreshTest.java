package io.towline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.shard.GroupClient;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;
import io.towline.protocol.metadata.AccessControlEntryRecord;
import io.towline.protocol.metadata.NoOpRecord;
import io.towline.protocol.metadata.RemoveTopicRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PatternRefreshTest {
  private final CoordinatorHarness harness = new CoordinatorHarness();
  private final Set<String> deniedNames = new HashSet<>();
  private boolean isFilterVolatile;
  private int memberEpoch;

  // journal/bugs/network/N-421-pattern-keeps-plug-in-decisions.md
  @Test
  void followsAGrantAndARevocationOutsideTheMetadata() {
    isFilterVolatile = true;
    harness.createTopic("events-new", new Uuid(3, 3), 1);
    deniedNames.add("events-new");
    listMatchedNames();
    assertThat(harness.readValues(RecordType.REGEX).getFirst().topics()).containsExactly("events");

    deniedNames.clear();
    deniedNames.add("events");
    List<String> checkedNames =
        IntStream.range(0, 6).mapToObj(_ -> listMatchedNames()).flatMap(List::stream).toList();

    assertThat(checkedNames).containsExactlyInAnyOrder("events", "events-new");
    assertThat(harness.readValues(RecordType.REGEX).getFirst().topics())
        .containsExactly("events-new");
  }

  @Test
  void matchesOnlyTheTopicsThatWereCreatedSinceTheLastMatch() {
    assertThat(listMatchedNames()).containsExactly("events");

    harness.apply(new NoOpRecord());
    assertThat(listMatchedNames()).isEmpty();

    harness.createTopic("events-new", new Uuid(3, 3), 1);
    assertThat(listMatchedNames()).containsExactly("events-new");

    harness.apply(new RemoveTopicRecord(CoordinatorHarness.TOPIC_ID));
    assertThat(listMatchedNames()).isEmpty();
    assertThat(harness.readValues(RecordType.REGEX).getFirst().topics())
        .containsExactly("events-new");
  }

  @Test
  void matchesAllTopicsAfterAnAclChange() {
    listMatchedNames();

    harness.apply(
        new AccessControlEntryRecord(
            new Uuid(5, 5), (byte) 2, "events", (byte) 3, "User:reader", "*", (byte) 8, (byte) 3));

    assertThat(listMatchedNames()).containsExactly("events");
  }

  @Test
  void matchesAllTopicsForAJoiningMember() {
    listMatchedNames();

    memberEpoch = 0;

    assertThat(listMatchedNames()).containsExactly("events");
  }

  @Test
  void matchesACostlyPatternInTheBackground() {
    int topicCount = 500;
    for (int index = 0; index < topicCount; index++) {
      harness.createTopic("x".repeat(50) + "tenant7-" + index, new Uuid(4, index), 1);
    }
    String regex =
        IntStream.range(0, 100)
            .mapToObj(index -> ".*tenant" + index + "-.*")
            .collect(Collectors.joining("|"));
    var names = new ArrayList<String>();

    sendHeartbeat(regex, names);
    assertThat(names).hasSizeBetween(1, topicCount / 10);
    harness.advance(1);
    assertThat(names).hasSizeLessThan(topicCount / 5);
    harness.advance(1_000);
    harness.apply(new RemoveTopicRecord(new Uuid(4, 0)));
    harness.createTopic("tenant8-late", new Uuid(3, 3), 1);
    sendHeartbeat(regex, names);
    assertThat(harness.readValues(RecordType.REGEX).getFirst().topics()).hasSize(topicCount - 1);

    harness.advance(5_000);
    sendHeartbeat(regex, names);
    assertThat(harness.readValues(RecordType.REGEX).getFirst().topics())
        .hasSize(topicCount)
        .contains("tenant8-late");
  }

  /** Returns the topics that a heartbeat matches and authorizes after the refresh interval. */
  private List<String> listMatchedNames() {
    harness.advance(5_000);
    var names = new ArrayList<String>();
    sendHeartbeat("ev.*", names);
    return names;
  }

  /** Adds each topic that the coordinator authorizes for {@code regex} to {@code names}. */
  private void sendHeartbeat(String regex, List<String> names) {
    var request =
        new ConsumerGroupHeartbeatRequest(
            CoordinatorHarness.GROUP,
            "member",
            memberEpoch,
            null,
            null,
            30_000,
            List.of(),
            regex,
            null,
            List.of());
    memberEpoch =
        harness
            .run(shard ->
                shard
                    .getConsumerGroups()
                    .handleHeartbeat(
                        request,
                        new GroupClient(
                            "client",
                            "host",
                            (short) 1,
                            topics -> {
                              names.addAll(topics);
                              return CompletableFuture.completedFuture(
                                  topics.stream()
                                      .filter(name -> !deniedNames.contains(name))
                                      .toList());
                            },
                            isFilterVolatile)))
            .resultNow()
            .memberEpoch();
  }
}
