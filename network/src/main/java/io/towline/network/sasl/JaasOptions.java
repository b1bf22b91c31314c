package io.towline.network.sasl;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.network.Listeners;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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

  /** Returns the view in which keys for one listener and mechanism override all others. */
  static Config getMechanismConfig(Config config, String listenerName, SaslMechanism mechanism) {
    Config listenerConfig = Listeners.getListenerConfig(config, listenerName);
    return listenerConfig.withPrefix(
        listenerConfig.prefixes().getFirst() + mechanism.saslName().toLowerCase(Locale.ROOT) + ".");
  }

  /** Returns a listener's options, or throws {@link ConfigException}. */
  static Map<String, String> loadForListener(
      Config nodeConfig, String listenerName, SaslMechanism mechanism) {
    Config config = getMechanismConfig(nodeConfig, listenerName, mechanism);
    return load(
        config,
        config.prefixes().getFirst(),
        mechanism,
        List.of(listenerName.toLowerCase(Locale.ROOT) + "." + SERVER_SECTION, SERVER_SECTION));
  }

  /** Returns a client's options, or throws {@link ConfigException}. */
  static Map<String, String> loadForClient(Config config, SaslMechanism mechanism) {
    return load(config, "", mechanism, List.of("KafkaClient"));
  }

  private static Map<String, String> load(
      Config config, String prefix, SaslMechanism mechanism, List<String> sections) {
    String key = prefix + SaslSettings.JAAS_CONFIG.name();
    if (config.values().containsKey(key)) {
      try {
        return parse(config.get(SaslSettings.JAAS_CONFIG), mechanism);
      } catch (IllegalArgumentException e) {
        throw config.createError(SaslSettings.JAAS_CONFIG, String.valueOf(e.getMessage()));
      }
    }
    try {
      return readFile(sections, mechanism)
          .orElseThrow(() ->
              new ConfigException(
                  "%s: %s is required, or a section %s with %s in the file named by -Djava.security.auth.login.config"
                      .formatted(
                          config.source(), key, sections.getLast(), mechanism.loginModule())));
    } catch (SecurityException e) {
      throw new ConfigException("Cannot read the JAAS file: " + e.getMessage());
    }
  }

  /** Parses one login module entry. An error never quotes the text, which holds passwords. */
  static Map<String, String> parse(String text, SaslMechanism mechanism) {
    Matcher matcher = MODULE.matcher(text);
    if (!matcher.lookingAt() || !matcher.group(1).equals(mechanism.loginModule())) {
      throw new IllegalArgumentException(
          "expected '%s required', since Towline cannot load other login modules"
              .formatted(mechanism.loginModule()));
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
    Configuration file = Configuration.getConfiguration();
    return sections.stream()
        .map(file::getAppConfigurationEntry)
        .filter(Objects::nonNull)
        .limit(1)
        .flatMap(Arrays::stream)
        .filter(entry -> entry.getLoginModuleName().equals(mechanism.loginModule()))
        .findFirst()
        .map(entry ->
            entry.getOptions().entrySet().stream()
                .collect(
                    Collectors.toMap(
                        Map.Entry::getKey, option -> String.valueOf(option.getValue()))));
  }

  private static String unquote(String text) {
    return text.startsWith("\"") || text.startsWith("'")
        ? text.substring(1, text.length() - 1).replaceAll("\\\\(.)", "$1")
        : text;
  }
}
