package io.towline.testkit;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;

/** Writes configuration files. */
public final class PropertiesFile {
  private PropertiesFile() {}

  /** Writes {@code values} to {@code file} and returns the file. */
  public static Path write(Path file, Map<String, String> values) {
    var properties = new Properties();
    properties.putAll(values);
    try (OutputStream output = Files.newOutputStream(file)) {
      properties.store(output, null);
      return file;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
