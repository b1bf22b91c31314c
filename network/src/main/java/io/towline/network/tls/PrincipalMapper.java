package io.towline.network.tls;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Turns a certificate's distinguished name into a user name. The first matching rule decides. */
public final class PrincipalMapper {
  /** A slash inside a pattern or a replacement is escaped with a backslash. */
  private static final Pattern RULE_SYNTAX =
      Pattern.compile(
          "\\G\\s*(?:DEFAULT|RULE:((?:\\\\.|[^\\\\/])*+)/((?:\\\\.|[^\\\\/])*+)/([LU]?)[^,]*)\\s*(?:,\\s*|$)");

  private static final Rule DEFAULT_RULE = new Rule(Pattern.compile("(?s)^.*$"), "$0", "");

  private final List<Rule> rules;

  private record Rule(Pattern pattern, String replacement, String caseFlag) {
    String apply(String distinguishedName) {
      String name = pattern.matcher(distinguishedName).replaceAll(replacement);
      return switch (caseFlag) {
        case "L" -> name.toLowerCase(Locale.ROOT);
        case "U" -> name.toUpperCase(Locale.ROOT);
        default -> name;
      };
    }
  }

  private PrincipalMapper(List<Rule> rules) {
    this.rules = rules;
  }

  /** Parses comma-separated rules, or throws {@link IllegalArgumentException}. */
  static PrincipalMapper parse(String text) {
    var rules = new ArrayList<Rule>();
    Matcher matcher = RULE_SYNTAX.matcher(text);
    int end = 0;
    while (end < text.length()) {
      if (!matcher.find()) {
        throw new IllegalArgumentException(
            "expected DEFAULT or RULE:pattern/replacement/[LU] at index " + end);
      }
      end = matcher.end();
      rules.add(
          matcher.group(1) == null
              ? DEFAULT_RULE
              : createRule(matcher.group(1), matcher.group(2), matcher.group(3)));
    }
    return new PrincipalMapper(rules.isEmpty() ? List.of(DEFAULT_RULE) : rules);
  }

  Optional<String> findName(String distinguishedName) {
    return rules.stream()
        .filter(rule -> rule.pattern().matcher(distinguishedName).matches())
        .findFirst()
        .map(rule -> rule.apply(distinguishedName));
  }

  private static Rule createRule(String regex, String replacement, String caseFlag) {
    Pattern pattern = Pattern.compile(regex);
    // A reference to a group that the pattern lacks stands for itself.
    int groupCount = Math.min(9, pattern.matcher("").groupCount());
    String escaped = replacement.replaceAll("(?<!\\\\)\\$(?![0-" + groupCount + "{])", "\\\\\\$");
    return new Rule(pattern, escaped, caseFlag);
  }
}
