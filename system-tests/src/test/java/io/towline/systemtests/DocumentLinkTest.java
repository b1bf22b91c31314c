package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Distribution;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every relative link in the documents names an existing file and heading. */
@Tag("smoke")
class DocumentLinkTest {
  private static final Pattern LINK = Pattern.compile("\\]\\(([^):#\\s]*)(?:#([^)\\s]+))?\\)");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "README.md",
        "CHANGELOG.md",
        "CONTRIBUTING.md",
        "bench/README.md",
        "docs",
        "journal"
      })
  void hasNoBrokenLink(String fileOrDirectory) throws IOException {
    List<Path> pages;
    try (Stream<Path> files =
        Files.walk(Distribution.getRepositoryRoot().resolve(fileOrDirectory))) {
      pages = files.filter(file -> file.toString().endsWith(".md")).toList();
    }
    var brokenLinks = new ArrayList<String>();
    for (Path page : pages) {
      for (MatchResult link : LINK.matcher(Files.readString(page)).results().toList()) {
        Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
        String anchor = link.group(2);
        if (!Files.exists(target) || (anchor != null && !listAnchors(target).contains(anchor))) {
          brokenLinks.add(page + ": " + link.group());
        }
      }
    }
    assertThat(pages).isNotEmpty();
    assertThat(brokenLinks).isEmpty();
  }

  private static List<String> listAnchors(Path page) throws IOException {
    return Files.readAllLines(page).stream()
        .filter(line -> line.startsWith("#"))
        .map(
            line -> line.replaceAll("^#+ |[^\\w -]", "").replace(' ', '-').toLowerCase(Locale.ROOT))
        .toList();
  }
}
