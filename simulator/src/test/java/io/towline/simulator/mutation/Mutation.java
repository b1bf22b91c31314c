package io.towline.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A replacement in one production source file. Whitespace in {@code original} is ignored. */
record Mutation(String className, String original, String replacement) {
  Mutation(Class<?> target, String original, String replacement) {
    this(target.getName(), original, replacement);
  }

  Path getSourcePath() {
    String relativePath = className.replace('.', '/') + ".java";
    String module = Path.of(relativePath).getName(2).toString();
    return Path.of(System.getProperty("towline.root"), module, "src/main/java", relativePath);
  }

  String apply(String source) {
    String pattern =
        original
            .chars()
            .filter(character -> !Character.isWhitespace(character))
            .mapToObj(character -> Pattern.quote(Character.toString(character)))
            .collect(Collectors.joining("\\s*"));
    Matcher matcher = Pattern.compile(pattern).matcher(source);
    assertThat(matcher.results().count())
        .as("occurrences of '%s' in %s", original, className)
        .isOne();
    return matcher.reset().replaceFirst(Matcher.quoteReplacement(replacement));
  }
}
