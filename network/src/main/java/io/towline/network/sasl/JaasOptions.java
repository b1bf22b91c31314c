package io.towline.network.sasl;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.Configuration;

/** Finds the options of a listener's login module, in the properties file or the JAAS file. */
final class JaasOptions {
  private static final String SERVER_SECTION = "KafkaServer";

  /** Any white space and comments between two tokens. */
  private static final String GAP = "(?:\\s|//.*|/\\*(?s:.*?)\\*/)*+";

  private static final Pattern MODULE =
      Pattern.compile(GAP + "([\\w.$]++)" + GAP + "(?i:required|requisite|sufficient|optional)\\b");
  private static final Pattern OPTION =
      Pattern.compile(
          GAP
              + "([^\\s=;\"]+|\"[^\"]*\")"
              + GAP
              + "="
              + GAP
              + "(\"(?:\\\\.|[^\"\\\\])*+\"|'(?:\\\\.|[^'\\\\])*+'|[^\\s;\"']+)");
  private static final Pattern END = Pattern.compile(GAP + ";" + GAP);

  private JaasOptions() {}

  /** Returns a listener's options, or throws {@link ConfigException}. */
  static Map<String, String> loadForListener(
      Config nodeConfig, String listenerName, SaslMechanism mechanism) {
    return loadOptions(
        SaslPlugins.getMechanismConfig(nodeConfig, listenerName, mechanism), mechanism);
  }

  /** Whether {@code config} selects a login module that is not one of stock's mechanisms'. */
  static boolean hasOtherModule(Config config, SaslMechanism mechanism) {
    List<String> modules;
    if (config.values().containsKey(getKey(config))) {
      Matcher matcher = MODULE.matcher(config.get(SaslSettings.JAAS_CONFIG));
      modules = matcher.lookingAt() ? List.of(matcher.group(1)) : List.of();
    } else {
      modules =
          readEntries(listSections(config)).map(AppConfigurationEntry::getLoginModuleName).toList();
    }
    return !modules.contains(mechanism.loginModule())
        && !modules.stream().allMatch(SaslMechanisms::isLoginModule);
  }

  /**
   * Returns the options, or throws {@link ConfigException}. {@code config} is a client's, or has
   * the prefixes of a listener and a mechanism.
   */
  static Map<String, String> loadOptions(Config config, SaslMechanism mechanism) {
    List<String> sections = listSections(config);
    String key = getKey(config);
    if (config.values().containsKey(key)) {
      try {
        return parse(config.get(SaslSettings.JAAS_CONFIG), mechanism);
      } catch (IllegalArgumentException e) {
        throw config.createError(SaslSettings.JAAS_CONFIG, String.valueOf(e.getMessage()));
      }
    }
    return readFile(sections, mechanism)
        .orElseThrow(() ->
            new ConfigException(
                "%s: %s is required, or a section %s with %s in the file named by -Djava.security.auth.login.config"
                    .formatted(config.source(), key, sections.getLast(), mechanism.loginModule())));
  }

  /** Parses one login module entry. An error never quotes the text, which holds passwords. */
  static Map<String, String> parse(String text, SaslMechanism mechanism) {
    Matcher matcher = MODULE.matcher(text);
    if (!matcher.lookingAt() || !matcher.group(1).equals(mechanism.loginModule())) {
      throw new IllegalArgumentException(
          "expected '%s required'".formatted(mechanism.loginModule()));
    }
    var options = new HashMap<String, String>();
    int index = matcher.end();
    for (matcher.usePattern(OPTION);
        matcher.region(index, text.length()).lookingAt();
        index = matcher.end()) {
      options.put(unquote(matcher.group(1)), unquote(matcher.group(2)));
    }
    if (!END.matcher(text.substring(index)).matches()) {
      throw new IllegalArgumentException(
          "expected name=\"value\" or a final ';' at index " + index);
    }
    return options;
  }

  private static Optional<Map<String, String>> readFile(
      List<String> sections, SaslMechanism mechanism) {
    return readEntries(sections)
        .filter(entry -> entry.getLoginModuleName().equals(mechanism.loginModule()))
        .findFirst()
        .map(entry ->
            entry.getOptions().entrySet().stream()
                .collect(
                    Collectors.toMap(
                        Map.Entry::getKey, option -> String.valueOf(option.getValue()))));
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

  private static String unquote(String text) {
    return text.startsWith("\"") || text.startsWith("'")
        ? text.substring(1, text.length() - 1).replaceAll("\\\\(.)", "$1")
        : text;
  }
}
