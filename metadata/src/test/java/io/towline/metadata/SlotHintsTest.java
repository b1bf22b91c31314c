package io.towline.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.protocol.metadata.TopicRecord;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlotHintsTest {
  private final MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();

  @Test
  void nearlyEveryTopicHasAHintAfterTheTableHasGrown() {
    var random = new SplittableRandom(1);
    List<Uuid> topicIds = Stream.generate(() -> Uuid.generate(random)).limit(12_000).toList();
    topicIds.forEach(id -> builder.replay(new TopicRecord(id.toString(), id)));

    assertThat(
            IntStream.range(0, topicIds.size())
                .filter(slot -> builder.topicTable.findProbableSlot(topicIds.get(slot)) != slot))
        .hasSizeLessThan(120);
  }

  @Test
  void wrongHintGivesNoWrongTopic() {
    // Both ids have the hash 0, as an unused hint has.
    var firstId = new Uuid(0, 0x100000001L);
    var secondId = new Uuid(0, 0x200000002L);
    builder.replay(new TopicRecord("first", firstId));
    MetadataImage previous = builder.build();
    builder.replay(new TopicRecord("second", secondId));

    assertThat(builder.getTopic(firstId).name()).isEqualTo("first");
    assertThat(builder.getTopic(secondId).name()).isEqualTo("second");
    assertThat(previous.getTopic(secondId)).isNull();
    builder.replay(new RemoveTopicRecord(firstId));
    assertThat(builder.getTopic(firstId)).isNull();
    assertThat(previous.getTopic(firstId).name()).isEqualTo("first");
  }
}
