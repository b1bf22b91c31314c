package io.towline.plugins.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.server.log.remote.storage.LogSegmentData;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentId;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadata;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentMetadataUpdate;
import org.apache.kafka.server.log.remote.storage.RemoteLogSegmentState;
import org.apache.kafka.server.log.remote.storage.RemoteStorageException;
import org.apache.kafka.server.log.remote.storage.RemoteStorageManager.IndexType;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexChecksumsTest {
  private static final byte[] CONTENT = {1, 2, 3, 4};

  @ParameterizedTest
  @CsvSource({"TRANSACTION,.txnindex", "TIMESTAMP,.timeindex", "LEADER_EPOCH,.leader-epochs"})
  void rejectsAnIndexThatIsChangedTruncatedOrMissing(
      IndexType type, String extension, @TempDir Path directory) throws Exception {
    Path file = Files.write(directory.resolve("source"), CONTENT);
    var id =
        new RemoteLogSegmentId(new TopicIdPartition(new Uuid(1, 2), 0, "archive"), new Uuid(3, 4));
    var started = new RemoteLogSegmentMetadata(id, 0, 1, 0, 1, 0, CONTENT.length, Map.of(0, 0L));
    var data =
        new LogSegmentData(file, file, file, Optional.of(file), file, ByteBuffer.wrap(CONTENT));
    try (var store = new DirectoryStore()) {
      store.configure(Map.of("directory", directory));
      RemoteLogSegmentMetadata segment =
          started.createWithUpdates(
              new RemoteLogSegmentMetadataUpdate(
                  id,
                  0,
                  store.copyLogSegmentData(started, data),
                  RemoteLogSegmentState.COPY_SEGMENT_FINISHED,
                  1));
      assertThat(store.fetchIndex(segment, type)).hasBinaryContent(CONTENT);
      Path object;
      try (Stream<Path> paths = Files.walk(directory)) {
        object = paths.filter(path -> path.toString().endsWith(extension)).findAny().orElseThrow();
      }
      for (byte[] damaged : new byte[][] {{1, 2, 3, 5}, Arrays.copyOf(CONTENT, 2)}) {
        Files.write(object, damaged);
        assertThatThrownBy(() -> store.fetchIndex(segment, type)).hasMessageContaining("checksum");
      }
      Files.delete(object);
      assertThatThrownBy(() -> store.fetchIndex(segment, type))
          .isExactlyInstanceOf(RemoteStorageException.class);
    }
  }
}
