package io.towline.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Resolves {@code ${provider:[path:]key}} references with stock's file, directory and environment
 * providers, or with an operator's.
 */
public final class ConfigProviders {
  public static final Setting<List<String>> PROVIDERS =
      Setting.defineList(
          "config.providers",
          "",
          "Names for ${NAME:[PATH:]KEY} references. config.providers.NAME.class selects stock's FileConfigProvider, DirectoryConfigProvider or EnvVarConfigProvider, or a ConfigProvider plug-in.");

  private static final int MAX_FILE_BYTES = 4 << 20;
  private static final String CLASS_PREFIX = "org.apache.kafka.common.config.provider.";
  private static final Pattern REFERENCE =
      Pattern.compile("\\$\\{([^}:]{0,256}+):(?:([^}:]{0,4096}+):)?([^}]{0,512}+)}");

  /** Implemented by the {@code plugins} module. */
  public interface Adapter {
    /**
     * Blocks to return the provider's value, or null if it has none. It may throw {@link
     * ConfigException}.
     */
    @Nullable String findValue(
        Config config, Setting<String> classSetting, String path, String name);
  }

  private ConfigProviders() {}

  /** Returns whether {@code key} names or configures the providers. */
  public static boolean isProviderKey(String key) {
    return key.equals(PROVIDERS.name()) || key.startsWith(PROVIDERS.name() + ".");
  }

  public static boolean hasReference(String text) {
    return text.contains("${") && REFERENCE.matcher(text).find();
  }

  /**
   * Resolves {@code text}, a dynamic value of {@code key}, with the providers of {@code config}, or
   * throws {@link ConfigException}. A reference to an undeclared provider stays text.
   */
  public static String resolveDynamicValue(Config config, String key, String text) {
    return resolveValue(config, key, text, new DynamicFileCheck());
  }

  static Config resolveReferences(Config config) {
    var resolved = new HashMap<>(config.values());
    resolved.replaceAll((key, text) -> resolveValue(config, key, text, UnaryOperator.identity()));
    return new Config(config.source(), resolved);
  }

  private static String resolveValue(
      Config config, String key, String text, UnaryOperator<Path> fileCheck) {
    List<String> providerNames = config.get(PROVIDERS);
    return REFERENCE
        .matcher(text)
        .replaceAll(reference ->
            Matcher.quoteReplacement(
                providerNames.contains(reference.group(1))
                    ? resolveReference(config, key, reference, fileCheck)
                    : reference.group()));
  }

  private static String resolveReference(
      Config config, String key, MatchResult reference, UnaryOperator<Path> fileCheck) {
    String prefix = PROVIDERS.name() + "." + reference.group(1) + ".";
    var classSetting =
        Setting.defineString(prefix + "class", null, "It selects the config provider.");
    String name = reference.group(3);
    try {
      Path path = Path.of(Objects.toString(reference.group(2), ""));
      String value =
          switch (config.get(classSetting)) {
            case CLASS_PREFIX + "FileConfigProvider" ->
                ConfigFile.readProperties(
                        fileCheck.apply(requireAllowedPath(config, prefix, path)), UTF_8)
                    .getProperty(name);
            case CLASS_PREFIX + "DirectoryConfigProvider" ->
                Files.readString(
                    fileCheck.apply(requireAllowedPath(config, prefix, path.resolve(name))));
            case CLASS_PREFIX + "EnvVarConfigProvider" ->
                name.matches(config.values().getOrDefault(prefix + "param.allowlist.pattern", ".*"))
                    ? System.getenv(name)
                    : null;
            default -> {
              if (fileCheck instanceof DynamicFileCheck && !mayUsePlugin(key)) {
                throw config.createError(
                    classSetting,
                    "a dynamic value can use a plug-in only for the keys of listeners, TLS and SASL");
              }
              yield PluginRuntime.loadAdapter(Adapter.class)
                  .findValue(config, classSetting, Objects.toString(reference.group(2), ""), name);
            }
          };
      if (value == null) {
        throw new ConfigException("the provider has no value for " + name);
      }
      return value;
    } catch (IOException | ConfigException | IllegalArgumentException e) {
      throw new ConfigException(
          "%s: %s: cannot resolve %s: %s"
              .formatted(
                  config.source(),
                  key,
                  reference.group(),
                  e instanceof IOException ? e : e.getMessage()));
    }
  }

  /** A plug-in may block, and only these dynamic keys are resolved on threads that may. */
  private static boolean mayUsePlugin(String dynamicKey) {
    return dynamicKey.startsWith("listener.name.")
        || dynamicKey.startsWith("ssl.")
        || dynamicKey.startsWith("sasl.");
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
