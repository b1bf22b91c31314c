package io.towline.protocol.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class EncodedHeadersTest {
  @Test
  void copiesRepeatedNullAndBinaryHeadersExceptThoseWithAPrefix() {
    var binary = new RecordHeader("id", new byte[] {0, -1});
    var empty = new RecordHeader("id", (byte[]) null);
    Header[] headers = {binary, new RecordHeader("own.offset", new byte[] {1}), empty};
    ByteBuffer source =
        MemoryRecords.withRecords(
                Compression.gzip().build(), new SimpleRecord(5, null, new byte[3], headers))
            .buffer();
    RecordCursor original = RecordBatch.wrap(source).openCursor();
    assertThat(original.next()).isTrue();

    ByteBuffer copy =
        new RecordBatchBuilder()
            .append(
                5, null, null, original.headers().removeHeaders("own."), Map.of("own.offset", "7"))
            .build(0, 0);

    assertThat(MemoryRecords.readableRecords(copy).records().iterator().next().headers())
        .containsExactly(binary, empty, new RecordHeader("own.offset", "7".getBytes(UTF_8)));
  }
}
