package io.towline.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;

/**
 * Resolves the references of values that belong together. As on stock, each provider has one
 * instance and one call for each path, so that a generated key matches its certificate.
 */
public final class ReferenceResolver implements AutoCloseable {
  private static final int MAX_FILE_BYTES = 4 << 20;
  private static final String CLASS_PREFIX = "org.apache.kafka.common.config.provider.";

  private record Source(String providerName, String path) {
    Source(MatchResult reference) {
      this(reference.group(1), Objects.toString(reference.group(2), ""));
    }
  }

  private final Config config;
  private final Map<String, String> texts;
  private final boolean isDynamic;
  private final Map<String, ConfigProviders.Plugin> plugins = new HashMap<>();
  private final Map<Source, Map<String, String>> pluginValues = new HashMap<>();
  private final Map<Path, Properties> files = new HashMap<>();

  /** {@code config} declares the providers, and {@code texts} has the values by their keys. */
  ReferenceResolver(Config config, Map<String, String> texts, boolean isDynamic) {
    this.config = config;
    this.texts = Map.copyOf(texts);
    this.isDynamic = isDynamic;
  }

  /**
   * Returns the value of {@code key}, or throws {@link ConfigException}. A reference to an
   * undeclared provider stays text.
   */
  public String resolveValue(String key) {
    List<String> providerNames = config.get(ConfigProviders.PROVIDERS);
    UnaryOperator<Path> fileCheck = isDynamic ? new DynamicFileCheck() : UnaryOperator.identity();
    return ConfigProviders.REFERENCE
        .matcher(Objects.requireNonNull(texts.get(key)))
        .replaceAll(reference ->
            Matcher.quoteReplacement(
                providerNames.contains(reference.group(1))
                    ? resolveReference(key, reference, fileCheck)
                    : reference.group()));
  }

  @Override
  public void close() {
    plugins.values().forEach(ConfigProviders.Plugin::close);
  }

  private String resolveReference(
      String key, MatchResult reference, UnaryOperator<Path> fileCheck) {
    String prefix = ConfigProviders.PROVIDERS.name() + "." + reference.group(1) + ".";
    var classSetting =
        Setting.defineString(prefix + "class", null, "It selects the config provider.");
    String name = reference.group(3);
    try {
      var source = new Source(reference);
      String value =
          switch (config.get(classSetting)) {
            case CLASS_PREFIX + "FileConfigProvider" ->
                files
                    .computeIfAbsent(
                        fileCheck.apply(requireAllowedPath(config, prefix, Path.of(source.path()))),
                        file -> ConfigFile.readProperties(file, UTF_8))
                    .getProperty(name);
            case CLASS_PREFIX + "DirectoryConfigProvider" ->
                Files.readString(
                    fileCheck.apply(
                        requireAllowedPath(config, prefix, Path.of(source.path()).resolve(name))));
            case CLASS_PREFIX + "EnvVarConfigProvider" ->
                name.matches(config.values().getOrDefault(prefix + "param.allowlist.pattern", ".*"))
                    ? System.getenv(name)
                    : null;
            default -> {
              if (!mayUsePlugin(key)) {
                throw config.createError(
                    classSetting,
                    "a dynamic value can use a plug-in only for the keys of listeners, TLS and SASL");
              }
              yield pluginValues
                  .computeIfAbsent(source, _ -> callPlugin(classSetting, source))
                  .get(name);
            }
          };
      if (value == null) {
        throw new ConfigException("the provider has no value for " + name);
      }
      return value;
    } catch (IOException | ConfigException | IllegalArgumentException e) {
      String message =
          "%s: %s: cannot resolve %s: %s"
              .formatted(
                  config.source(),
                  key,
                  reference.group(),
                  e instanceof IOException ? e : e.getMessage());
      throw e instanceof ProviderException
          ? new ProviderException(message)
          : new ConfigException(message);
    }
  }

  private Map<String, String> callPlugin(Setting<String> classSetting, Source source) {
    Set<String> names = new HashSet<>();
    texts.forEach((key, text) ->
        ConfigProviders.REFERENCE
            .matcher(text)
            .results()
            .filter(reference -> mayUsePlugin(key) && new Source(reference).equals(source))
            .forEach(reference -> names.add(reference.group(3))));
    return plugins
        .computeIfAbsent(
            source.providerName(),
            _ ->
                PluginRuntime.loadAdapter(ConfigProviders.Adapter.class)
                    .openPlugin(config, classSetting))
        .readValues(source.path(), names);
  }

  /** A plug-in may block, and only these dynamic keys are resolved on threads that may. */
  private boolean mayUsePlugin(String key) {
    return !isDynamic
        || key.startsWith("listener.name.")
        || key.startsWith("ssl.")
        || key.startsWith("sasl.");
  }

  private static Path requireAllowedPath(Config config, String prefix, Path path) {
    var setting = Setting.defineList(prefix + "param.allowed.paths", "", "");
    List<String> allowedPaths = config.get(setting);
    if (!allowedPaths.isEmpty()
        && allowedPaths.stream()
            .noneMatch(allowed -> path.normalize().startsWith(Path.of(allowed).normalize()))) {
      throw config.createError(setting, path + " is outside these paths");
    }
    return path;
  }

  /**
   * A client can name any path in a dynamic value, and reading a device or a pipe might never end.
   */
  private static final class DynamicFileCheck implements UnaryOperator<Path> {
    private long totalBytes;

    @Override
    public Path apply(Path path) {
      totalBytes += path.toFile().length();
      if (totalBytes > MAX_FILE_BYTES || (Files.exists(path) && !Files.isRegularFile(path))) {
        throw new ConfigException(
            "%s: a dynamic value can refer only to regular files of %d bytes in all"
                .formatted(path, MAX_FILE_BYTES));
      }
      return path;
    }
  }
}
