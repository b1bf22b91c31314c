package io.towline.plugins.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryStoreTest {
  @Test
  void startsWithoutItsDirectoryAndFailsUntilThatExists(@TempDir Path parent) throws IOException {
    Path root = parent.resolve("share");
    String name = "topic/id-0/object";
    try (var store = new DirectoryStore()) {
      store.configure(Map.of("directory", root.toString()));
      assertThatThrownBy(() -> store.putBytes(name, new byte[1])).hasMessageContaining("mount it");
      assertThatThrownBy(() -> store.openObject(name, 0, -1)).hasMessageContaining("mount it");

      Files.createDirectory(root);
      store.putBytes(name, new byte[] {1, 2, 3});
      try (InputStream range = store.openObject(name, 1, 1)) {
        assertThat(range.readAllBytes()).containsExactly(2);
      }
    }
  }
}
