package io.towline.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/** A replacement in one production source file. Whitespace in {@code original} is ignored. */
public record Mutation(String className, String original, String replacement) {
  public Mutation(Class<?> target, String original, String replacement) {
    this(target.getName(), original, replacement);
  }

  /** Writes the mutated sources and their classes to {@code directory}. */
  public static void compileClasses(Path directory, List<Mutation> mutations) throws IOException {
    String classPath = System.getProperty("java.class.path");
    var arguments =
        new ArrayList<>(List.of("-proc:none", "-d", directory.toString(), "-cp", classPath));
    for (Mutation mutation : mutations) {
      Path copy = directory.resolve(mutation.getSourcePath().getFileName());
      Path source = Files.exists(copy) ? copy : mutation.getSourcePath();
      Files.writeString(copy, mutation.apply(Files.readString(source)));
      arguments.add(copy.toString());
    }
    if (ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments.toArray(String[]::new))
        != 0) {
      throw new AssertionError("Cannot compile " + mutations);
    }
  }

  private Path getSourcePath() {
    String relativePath = className.replace('.', '/') + ".java";
    String module = Path.of(relativePath).getName(2).toString();
    return Distribution.getRepositoryRoot().resolve(module, "src/main/java", relativePath);
  }

  private String apply(String source) {
    String pattern =
        original
            .chars()
            .filter(character -> !Character.isWhitespace(character))
            .mapToObj(character -> Pattern.quote(Character.toString(character)))
            .collect(Collectors.joining("\\s*"));
    Matcher matcher = Pattern.compile(pattern).matcher(source);
    long matchCount = matcher.results().count();
    if (matchCount != 1) {
      throw new AssertionError(
          "'%s' occurs %d times in %s".formatted(original, matchCount, className));
    }
    return matcher.reset().replaceFirst(Matcher.quoteReplacement(replacement));
  }
}
