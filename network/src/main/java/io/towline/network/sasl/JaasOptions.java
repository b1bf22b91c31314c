package io.towline.network.sasl;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.Configuration;

/** Finds the options of a listener's login module, in the properties file or the JAAS file. */
final class JaasOptions {
  private static final String SERVER_SECTION = "KafkaServer";

  private JaasOptions() {}

  /** Returns a listener's options, or throws {@link ConfigException}. */
  static Map<String, String> loadForListener(
      Config nodeConfig, String listenerName, SaslMechanism mechanism) {
    return loadOptions(
        SaslPlugins.getMechanismConfig(nodeConfig, listenerName, mechanism), mechanism);
  }

  /** Whether {@code config} selects a login module that is not one of stock's mechanisms'. */
  static boolean hasOtherModule(Config config, SaslMechanism mechanism) {
    List<String> modules = listEntries(config).stream().map(JaasEntry::moduleName).toList();
    return !modules.contains(mechanism.loginModule())
        && !modules.stream().allMatch(SaslMechanisms::isLoginModule);
  }

  /**
   * Returns the options, or throws {@link ConfigException}. {@code config} is a client's, or has
   * the prefixes of a listener and a mechanism.
   */
  static Map<String, String> loadOptions(Config config, SaslMechanism mechanism) {
    List<JaasEntry> entries = selectEntries(config, mechanism);
    if (entries.isEmpty()) {
      throw config.values().containsKey(getKey(config))
          ? config.createError(
              SaslSettings.JAAS_CONFIG, "expected '%s required'".formatted(mechanism.loginModule()))
          : new ConfigException(
              "%s: %s is required, or a section %s with %s in the file named by -Djava.security.auth.login.config"
                  .formatted(
                      config.source(),
                      getKey(config),
                      listSections(config).getLast(),
                      mechanism.loginModule()));
    }
    var options = new HashMap<>(entries.getFirst().options());
    if (mechanism instanceof PlainMechanism) {
      // As on stock, each entry of a section adds its users.
      entries.forEach(entry -> entry.options().forEach(options::putIfAbsent));
    }
    return options;
  }

  /**
   * Returns the options of an outbound login. As on stock, the modules of PLAIN and SCRAM can each
   * hold the user name and password of either mechanism.
   */
  static Map<String, String> loadLoginOptions(Config config, SaslMechanism mechanism) {
    Stream<SaslMechanism> sources =
        mechanism instanceof PlainMechanism || mechanism instanceof ScramMechanism
            ? Stream.of(mechanism, SaslMechanisms.PLAIN, SaslMechanisms.SCRAM_SHA_256)
            : Stream.empty();
    return sources
        .flatMap(source -> selectEntries(config, source).stream())
        .map(JaasEntry::options)
        .filter(options -> options.containsKey("username"))
        .findFirst()
        .orElseGet(() -> loadOptions(config, mechanism));
  }

  private static List<JaasEntry> selectEntries(Config config, SaslMechanism mechanism) {
    return listEntries(config).stream()
        .filter(entry -> entry.moduleName().equals(mechanism.loginModule()))
        .toList();
  }

  private static List<JaasEntry> listEntries(Config config) {
    return config.values().containsKey(getKey(config))
        ? List.of(config.get(SaslSettings.JAAS_CONFIG.map(JaasEntry::parseText)))
        : readEntries(listSections(config)).map(JaasOptions::convertEntry).toList();
  }

  private static JaasEntry convertEntry(AppConfigurationEntry entry) {
    var options = new HashMap<String, String>();
    entry.getOptions().forEach((name, value) -> options.put(name, String.valueOf(value)));
    return new JaasEntry(entry.getLoginModuleName(), options);
  }

  private static String getKey(Config config) {
    return (config.prefixes().isEmpty() ? "" : config.prefixes().getFirst())
        + SaslSettings.JAAS_CONFIG.name();
  }

  private static List<String> listSections(Config config) {
    return config.prefixes().isEmpty()
        ? List.of("KafkaClient")
        : List.of(
            config.prefixes().getLast().substring("listener.name.".length()) + SERVER_SECTION,
            SERVER_SECTION);
  }

  /** Returns the entries of the first of {@code sections} that the JAAS file has. */
  private static Stream<AppConfigurationEntry> readEntries(List<String> sections) {
    try {
      return sections.stream()
          .map(Configuration.getConfiguration()::getAppConfigurationEntry)
          .filter(Objects::nonNull)
          .limit(1)
          .flatMap(Arrays::stream);
    } catch (SecurityException e) {
      throw new ConfigException("Cannot read the JAAS file: " + e.getMessage());
    }
  }
}
