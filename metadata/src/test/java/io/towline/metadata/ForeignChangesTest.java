package io.towline.metadata;

import static io.towline.metadata.TestRecords.beginPartition;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.RecordFraming;
import io.towline.protocol.Uuid;
import io.towline.protocol.WireWriter;
import io.towline.protocol.metadata.PartitionChangeRecord;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import io.towline.protocol.metadata.TopicRecord;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the replay of encoded changes with that of decoded ones. */
class ForeignChangesTest {
  private static final int LOCAL_ID = 1;
  private static final int PARTITION_COUNT = 20;
  private static final Uuid TOPIC_ID = new Uuid(7, 7);

  private final Random random = new Random(3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hasTheResultOfTheDecodedRecordOrChangesNothing(boolean isDamaged) {
    MetadataImageBuilder builder = MetadataImage.createForBroker(LOCAL_ID).toBuilder();
    builder.replay(new TopicRecord("topic", TOPIC_ID));
    for (int index = 0; index < PARTITION_COUNT; index++) {
      builder.replay(beginPartition(TOPIC_ID, index, index % 5, 300).build());
    }
    var foreignChanges = new ForeignChanges();
    int replayedCount = 0;
    for (int step = 0; step < 10_000; step++) {
      MetadataImage previous = builder.build();
      PartitionChangeRecord change = createChange();
      ByteBuffer value = encode(change);
      if (isDamaged) {
        value.put(random.nextInt(value.limit()), (byte) random.nextInt(-2, 10));
      }
      foreignChanges.prepareRecords(builder, List.of(value));
      MetadataImageBuilder expected = previous.toBuilder();
      boolean isReplayed = foreignChanges.tryReplay(builder, 0);
      if (isReplayed) {
        replayedCount++;
        expected.replay(RecordFraming.read(value));
        new MetadataChanges(previous, expected.build())
            .visitPartitions((_, _, before, after) ->
                assertThat(Stream.of(before, after))
                    .noneMatch(partition -> partition.hasReplica(LOCAL_ID)));
      }
      assertThat(describe(builder)).isEqualTo(describe(expected));
      if (!isReplayed) {
        builder.replay(change);
      }
    }
    assertThat(replayedCount).isGreaterThan(1_000);
  }

  private static List<Object> describe(MetadataView view) {
    return List.of(
        view.endOffset(),
        view.estimateSizeBytes(),
        Stream.of(PartitionCondition.values()).map(view::countPartitions).toList(),
        view.getTopic(TOPIC_ID).partitions().streamValues().toList());
  }

  private static ByteBuffer encode(PartitionChangeRecord change) {
    var writer = new WireWriter();
    RecordFraming.write(writer, change, MetadataVersion.LATEST);
    return writer.toBuffer();
  }

  private PartitionChangeRecord createChange() {
    int[] replicas = pickBrokers();
    return new PartitionChangeRecordBuilder()
        .setTopicId(TOPIC_ID)
        .setPartitionId(random.nextInt(PARTITION_COUNT))
        .setReplicas(replicas)
        .setDirectories(
            replicas == null
                ? null
                : random.longs(replicas.length, 0, 300).mapToObj(id -> new Uuid(id, id)).toList())
        .setIsr(pickBrokers())
        .setAddingReplicas(pickBrokers())
        .setRemovingReplicas(pickBrokers())
        .setEligibleLeaderReplicas(pickBrokers())
        .setLastKnownElr(pickBrokers())
        .setLeader(random.nextInt(-2, 6))
        .setLeaderRecoveryState((byte) random.nextInt(-1, 2))
        .build();
  }

  private int @Nullable [] pickBrokers() {
    return random.nextBoolean()
        ? null
        : random.ints(random.nextInt(4), 0, 12).map(id -> id < 8 ? id : id << (2 * id)).toArray();
  }
}
