package io.towline.network.sasl;

import static java.util.Objects.requireNonNullElse;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.network.Listeners;
import io.towline.protocol.Principal;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.security.auth.kerberos.KerberosPrincipal;
import javax.security.sasl.SaslServer;

/** Turns a Kerberos principal into a user name, by rules in the syntax of MIT's auth_to_local. */
public final class KerberosNames {
  private static final Pattern RULE_SYNTAX =
      Pattern.compile(
          "RULE:\\[(?<count>\\d+):(?<format>[^]]*)](?:\\((?<filter>[^)]*)\\))?(?:s/(?<from>[^/]*)/(?<to>[^/]*)/(?<global>g)?)?/?(?<case>[LU])?");
  private static final Pattern NAME_SYNTAX = Pattern.compile("([^/@]*)(?:/([^/@]*))?@([^/@]*)");
  private static final Pattern PARAMETER = Pattern.compile("\\$(\\d*)");

  /** Each maps the realm and the components of a name to a user name, if it matches. */
  private final List<Function<List<String>, Optional<String>>> rules;

  KerberosNames(List<String> ruleTexts, String defaultRealm) {
    rules = ruleTexts.stream().map(text -> parseRule(text, defaultRealm)).toList();
  }

  /**
   * Returns what derives the principal of a completed exchange, or throws {@link ConfigException}.
   */
  public static Function<SaslServer, Principal> createReader(
      Config nodeConfig, String listenerName) {
    // As on stock, these keys have no effect with the mechanism's prefix.
    Config config = Listeners.getListenerConfig(nodeConfig, listenerName);
    if (SaslPlugins.hasPrincipalBuilder(config)) {
      // The plug-in replaces this principal, and may accept names that no rule matches.
      return server -> Principal.ofUser(server.getAuthorizationID(), false);
    }
    KerberosNames names =
        config.get(
            KerberosSettings.NAME_RULES.map(texts -> new KerberosNames(texts, findDefaultRealm())));
    return server -> Principal.ofUser(names.mapName(server.getAuthorizationID()), false);
  }

  /** Returns the realm and then the one or two components of {@code principalName}. */
  static List<String> splitName(String principalName) {
    Matcher name = NAME_SYNTAX.matcher(principalName);
    if (!name.matches()) {
      throw new SaslFailure("the Kerberos name '%.200s' is malformed".formatted(principalName));
    }
    return Stream.of(name.group(3), name.group(1), name.group(2)).filter(Objects::nonNull).toList();
  }

  String mapName(String principalName) {
    List<String> parts = splitName(principalName);
    return rules.stream()
        .flatMap(rule -> rule.apply(parts).stream())
        .findFirst()
        .filter(name -> !name.contains("/") && !name.contains("@"))
        .orElseThrow(() ->
            new SaslFailure(
                "%s gives no name without '/' and '@' for '%.200s'"
                    .formatted(KerberosSettings.NAME_RULES.name(), principalName)));
  }

  private static String findDefaultRealm() {
    try {
      return new KerberosPrincipal("name").getRealm();
    } catch (IllegalArgumentException _) {
      return "";
    }
  }

  private static Function<List<String>, Optional<String>> parseRule(
      String text, String defaultRealm) {
    if (text.equals("DEFAULT")) {
      return parts -> Optional.of(parts.get(1)).filter(_ -> parts.getFirst().equals(defaultRealm));
    }
    Matcher rule = RULE_SYNTAX.matcher(text);
    if (!rule.matches()) {
      throw new IllegalArgumentException(
          "expected DEFAULT or RULE:[COUNT:FORMAT](FILTER)s/FROM/TO/[g][/L|/U], not " + text);
    }
    int componentCount = Integer.parseInt(rule.group("count"));
    String format = rule.group("format");
    Pattern filter = Pattern.compile(requireNonNullElse(rule.group("filter"), "(?s).*"));
    Function<String, String> rewrite = parseRewrite(rule);
    return parts ->
        parts.size() - 1 == componentCount
            ? Optional.of(expandFormat(format, parts))
                .filter(filter.asMatchPredicate())
                .map(rewrite)
            : Optional.empty();
  }

  private static Function<String, String> parseRewrite(Matcher rule) {
    Function<String, String> substitution = Function.identity();
    if (rule.group("from") != null) {
      Pattern from = Pattern.compile(rule.group("from"));
      String to = rule.group("to");
      substitution =
          rule.group("global") == null
              ? name -> from.matcher(name).replaceFirst(to)
              : name -> from.matcher(name).replaceAll(to);
    }
    return switch (requireNonNullElse(rule.group("case"), "")) {
      case "L" -> substitution.andThen(name -> name.toLowerCase(Locale.ROOT));
      case "U" -> substitution.andThen(name -> name.toUpperCase(Locale.ROOT));
      default -> substitution;
    };
  }

  private static String expandFormat(String format, List<String> parts) {
    return PARAMETER
        .matcher(format)
        .replaceAll(parameter -> {
          String index = parameter.group(1);
          if (index.length() != 1 || Integer.parseInt(index) >= parts.size()) {
            throw new SaslFailure(
                "%s of the rule format %s is not a component".formatted(parameter.group(), format));
          }
          return Matcher.quoteReplacement(parts.get(Integer.parseInt(index)));
        });
  }
}
