package io.towline.plugins.store;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;

/** Keeps remote segments under {@code rsm.config.directory}, which all brokers must share. */
public final class DirectoryStore extends ObjectStore {
  private Path root = Path.of("");

  @Override
  public void configure(Map<String, ?> properties) {
    root = Path.of(requireProperty(properties, "directory")).toAbsolutePath();
  }

  @Override
  void putFile(String name, Path file) throws IOException {
    try (InputStream content = Files.newInputStream(file)) {
      writeObject(name, content);
    }
  }

  @Override
  void putBytes(String name, byte[] content) throws IOException {
    writeObject(name, new ByteArrayInputStream(content));
  }

  @Override
  InputStream openObject(String name, int startPosition, int lastPosition) throws IOException {
    requireRoot();
    InputStream stream =
        Channels.newInputStream(FileChannel.open(root.resolve(name)).position(startPosition));
    return lastPosition < 0
        ? stream
        : new BoundedStream(stream, lastPosition + 1 - startPosition, _ -> stream.close());
  }

  @Override
  void deleteObjects(List<String> names) throws IOException {
    requireRoot();
    Path directory = requireNonNull(root.resolve(names.getFirst()).getParent());
    for (String name : names) {
      Files.deleteIfExists(root.resolve(name));
      Files.deleteIfExists(getTemporaryPath(root.resolve(name)));
    }
    try {
      syncDirectory(directory);
      Files.delete(directory);
      Files.delete(requireNonNull(directory.getParent()));
    } catch (DirectoryNotEmptyException | NoSuchFileException _) {
      // Other segments remain, or another broker has removed the directory.
    }
  }

  @Override
  public void close() {
    // It keeps no file open.
  }

  /** A repeated upload never leaves a partial object in place of a whole one. */
  private void writeObject(String name, InputStream content) throws IOException {
    requireRoot();
    Path path = root.resolve(name);
    Path directory = Files.createDirectories(requireNonNull(path.getParent()));
    Path temporary = getTemporaryPath(path);
    try (var file =
        FileChannel.open(
            temporary,
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.TRUNCATE_EXISTING)) {
      content.transferTo(Channels.newOutputStream(file));
      file.force(true);
    }
    Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(directory);
    syncDirectory(requireNonNull(directory.getParent()));
    syncDirectory(root);
  }

  /**
   * Creating it would hide a share that is not mounted, and refusing to start would stop the
   * producers.
   */
  private void requireRoot() throws IOException {
    if (!Files.isDirectory(root)) {
      throw new IOException(
          "rsm.config.directory=%s is not a directory. Create it, or mount it".formatted(root));
    }
  }

  private static Path getTemporaryPath(Path path) {
    return path.resolveSibling(path.getFileName() + ".tmp");
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (var channel = FileChannel.open(directory)) {
      channel.force(true);
    }
  }
}
