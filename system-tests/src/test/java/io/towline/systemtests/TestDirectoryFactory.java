package io.towline.systemtests;

import io.towline.testkit.Distribution;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDirFactory;

/** Puts each test's nodes and logs in the build directory, where they stay if the test fails. */
public final class TestDirectoryFactory implements TempDirFactory {
  @Override
  public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test)
      throws IOException {
    Path parent =
        Files.createDirectories(
            Distribution.getOutputDirectory("system-tests").resolve("clusters"));
    return Files.createTempDirectory(parent, test.getDisplayName().replaceAll("\\W+", "-"));
  }
}
