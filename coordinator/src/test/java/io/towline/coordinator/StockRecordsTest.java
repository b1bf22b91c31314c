package io.towline.coordinator;

import static io.towline.coordinator.CoordinatorHarness.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.coordinator.record.GroupEpochValue;
import io.towline.coordinator.record.GroupKey;
import io.towline.coordinator.record.MemberKey;
import io.towline.coordinator.record.MemberValue;
import io.towline.coordinator.record.RecordType;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Checks what a stock coordinator needs in the records of a group. */
class StockRecordsTest {
  /** One tagged field, with tag 0, one byte, and the marker of null. */
  private static final byte[] NULL_CLASSIC_TAG = {1, 0, 1, 0};

  private final CoordinatorHarness harness = new CoordinatorHarness();

  @Test
  void writesAnExplicitNullForTheClassicMetadataOfAConsumerMember() {
    ByteBuffer encoded = RecordType.MEMBER.encodeValue(createMember(null));

    assertThat(encoded.position(encoded.limit() - NULL_CLASSIC_TAG.length))
        .isEqualTo(ByteBuffer.wrap(NULL_CLASSIC_TAG));
  }

  @Test
  void loadsAMemberWithoutTheTagAsAConsumerMemberAndRewritesIt() {
    harness.writeRecord(
        RecordType.MEMBER,
        new MemberKey(GROUP, "member"),
        createMember(new MemberValue.Classic(0, List.of())));

    harness.failOver();

    assertThat(harness.readValues(RecordType.MEMBER)).containsExactly(createMember(null));
    assertThat(
            harness
                .run(shard -> shard.describeConsumerGroup(GROUP))
                .resultNow()
                .members()
                .getFirst()
                .memberType())
        .isOne();
  }

  @Test
  void deletesThePartitionMetadataOfAGroupBeforeItsEpoch() {
    harness.writeRecord(RecordType.GROUP_EPOCH, new GroupKey(GROUP), new GroupEpochValue(3, 0));
    harness.failOver();

    assertThat(harness.run(shard -> shard.deleteGroup(GROUP))).isCompletedWithValue(ErrorCode.NONE);

    var typeCodes = new ArrayList<Integer>();
    for (RecordCursor record = harness.getBatches().getLast().openCursor(); record.next(); ) {
      assertThat(record.value()).isNull();
      typeCodes.add((int) record.key().getShort());
    }
    assertThat(typeCodes).containsExactly(6, 4, 3);
  }

  private static MemberValue createMember(MemberValue.Classic classic) {
    return new MemberValue(null, null, "client", "host", List.of(), "", 1000, null, classic);
  }
}
