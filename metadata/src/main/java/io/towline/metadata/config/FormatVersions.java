package io.towline.metadata.config;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The values of {@code message.format.version} with which a 3.9 broker can open a log. */
final class FormatVersions {
  private static final Pattern RELEASE =
      Pattern.compile(
          "(0\\.(8\\.[0-2]|9\\.0|10\\.[0-2]|11\\.0)|1\\.[01]|2\\.[0-8]|3\\.\\d)(\\..*)?");

  /** The releases that have the suffix {@code -IV0}, {@code -IV1} and so on. */
  private static final List<Pattern> RELEASES_BY_SUFFIX =
      Stream.of(
              "0\\.(10\\.[0-2]|11\\.0)|1\\.[01]|2\\.[0-8]|3\\.\\d|4\\.0",
              "0\\.(10\\.[01]|11\\.0)|2\\.[0-478]|3\\.[035-7]|4\\.0",
              "0\\.10\\.1|0\\.11\\.0|2\\.[17]|3\\.[35-7]",
              "3\\.[37]",
              "3\\.7")
          .map(Pattern::compile)
          .toList();

  private FormatVersions() {}

  static boolean isKnown(String text) {
    for (int index = 0; index < RELEASES_BY_SUFFIX.size(); index++) {
      if (text.endsWith("-IV" + index)) {
        return RELEASES_BY_SUFFIX
            .get(index)
            .matcher(text.substring(0, text.lastIndexOf('-')))
            .matches();
      }
    }
    return RELEASE.matcher(text).matches();
  }
}
