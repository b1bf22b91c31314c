package io.towline.systemtests.fault;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.RecordFraming;
import io.towline.protocol.Uuid;
import io.towline.protocol.WireWriter;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedReplayTest {
  // KAFKA-14644, KAFKA-14275
  @Test
  void processHaltsOnRecordThatItCannotReplay(@TempDir Path directory) throws IOException {
    try (Cluster cluster =
        new ClusterBuilder(directory).addControllers(1, Distribution.TOWLINE).start()) {
      Node controller = cluster.getNode(1);
      controller.terminate();
      Path segment = controller.listMetadataFiles(".log").getLast();
      RecordBatch last = RecordBatch.split(ByteBuffer.wrap(Files.readAllBytes(segment))).getLast();
      var removalOfUnknownTopic = new WireWriter();
      RecordFraming.write(
          removalOfUnknownTopic, new RemoveTopicRecord(new Uuid(7, 7)), MetadataVersion.V3_6_IV2);
      ByteBuffer batch =
          new RecordBatchBuilder()
              .appendValue(0, removalOfUnknownTopic)
              .build(last.endOffset(), last.leaderEpoch());
      try (FileChannel file = FileChannel.open(segment, APPEND)) {
        file.write(batch);
      }

      controller.start();

      assertThat(controller.waitForExit())
          .contains("Halting after a failure", "offset " + last.endOffset());
    }
  }
}
