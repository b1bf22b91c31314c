package io.towline.config;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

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

  static final Pattern REFERENCE =
      Pattern.compile("\\$\\{([^}:]{0,256}+):(?:([^}:]{0,4096}+):)?([^}]{0,512}+)}");

  /** Implemented by the {@code plugins} module. */
  public interface Adapter {
    Plugin openPlugin(Config config, Setting<String> classSetting);
  }

  /**
   * An operator's provider. Opening and reading it block, and may throw {@link ConfigException}.
   */
  public interface Plugin {
    /** Returns the values by name. It omits those that the provider lacks. */
    Map<String, String> readValues(String path, Set<String> names);

    void close();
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
    try (ReferenceResolver resolver = createDynamicResolver(config, Map.of(key, text))) {
      return resolver.resolveValue(key);
    }
  }

  /**
   * Returns the resolver of the dynamic values {@code texts}, with the providers of {@code config}.
   */
  public static ReferenceResolver createDynamicResolver(Config config, Map<String, String> texts) {
    return new ReferenceResolver(config, texts, /* isDynamic= */ true);
  }

  static Config resolveReferences(Config config) {
    var resolved = new HashMap<>(config.values());
    try (var resolver = new ReferenceResolver(config, config.values(), /* isDynamic= */ false)) {
      resolved.replaceAll((key, _) -> resolver.resolveValue(key));
    }
    return new Config(config.source(), resolved);
  }
}
