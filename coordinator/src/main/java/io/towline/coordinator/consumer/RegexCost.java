package io.towline.coordinator.consumer;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Refuses the patterns whose compilation in RE2/J would not end, or would need unbounded time or
 * memory. That work cannot be interrupted, so it is estimated from the text.
 */
final class RegexCost {
  /** The most elements after the expansion of counted repetitions. */
  private static final long MAX_EXPANDED_SIZE = 100_000;

  /** A Unicode class or a wide case-insensitive range expands to thousands of ranges. */
  private static final int MAX_WIDE_CLASS_COUNT = 64;

  /**
   * RE2/J follows the JDK's case mappings until they return to the first character. From this code
   * point on, some never do.
   */
  private static final int FIRST_UNFOLDABLE_CODE_POINT = 0x1c80;

  private static final Pattern CASE_INSENSITIVE_FLAG = Pattern.compile("\\(\\?[a-zA-Z]*i");
  private static final Pattern HEX_ESCAPE = Pattern.compile("\\\\x\\{0*(\\p{XDigit}{1,6})}");
  private static final Pattern UNICODE_CLASS = Pattern.compile("\\\\[pP]");
  private static final Pattern WIDE_RANGE_END = Pattern.compile("-(?:\\\\x\\{|\\\\?\\P{ASCII})");

  /** A character class is one token only in the forms whose end is unambiguous. */
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          \\\\Q(?<quoted>.*?)(?:\\\\E|\\z)
          | \\\\[pPx]\\{\\^?\\w*} | \\\\.
          | \\[\\^?+(?:\\\\. | (?<!-)\\[:\\^?[a-z]+:] | [^\\\\\\[\\]])++]
          | (?<modifier>\\(\\?[a-zA-Z-]*\\) | [*+?])
          | \\{(?<minimum>\\d{1,4})(?:,(?<maximum>\\d{1,4})?)?}
          | .
          """,
          Pattern.COMMENTS | Pattern.DOTALL);

  private RegexCost() {}

  /** Throws INVALID_REGULAR_EXPRESSION unless it is safe to compile {@code regex}. */
  static void requireBounded(String regex) {
    require(
        regex.length() <= MAX_EXPANDED_SIZE && isExpansionBounded(regex),
        "has too many counted repetitions");
    long wideClassCount = UNICODE_CLASS.matcher(regex).results().count();
    if (CASE_INSENSITIVE_FLAG.matcher(regex).find()) {
      IntStream escaped =
          HEX_ESCAPE
              .matcher(regex)
              .results()
              .mapToInt(escape -> Integer.parseInt(escape.group(1), 16));
      require(
          IntStream.concat(regex.codePoints(), escaped)
              .allMatch(codePoint -> codePoint < FIRST_UNFOLDABLE_CODE_POINT),
          "ignores case and has a character from U+%X on".formatted(FIRST_UNFOLDABLE_CODE_POINT));
      wideClassCount += WIDE_RANGE_END.matcher(regex).results().count();
    }
    require(
        wideClassCount <= MAX_WIDE_CLASS_COUNT,
        "has more than %d Unicode classes or ranges".formatted(MAX_WIDE_CLASS_COUNT));
  }

  private static boolean isExpansionBounded(String regex) {
    var groupStartSizes = new ArrayDeque<Long>();
    long size = 0;
    long operandSize = 0;
    // After a class of unknown extent, a parenthesis may be a literal.
    boolean isNestingKnown = true;
    for (Matcher token = TOKEN.matcher(regex); size <= MAX_EXPANDED_SIZE && token.find(); ) {
      String quoted = token.group("quoted");
      if (token.group("minimum") != null) {
        int count =
            Math.max(
                1,
                Integer.parseInt(
                    Objects.requireNonNullElse(token.group("maximum"), token.group("minimum"))));
        size += (isNestingKnown ? operandSize : size) * (count - 1);
        operandSize *= count;
      } else if (token.group("modifier") != null || "".equals(quoted)) {
        size++;
        operandSize++;
      } else if (token.group().equals("(")) {
        groupStartSizes.push(size++);
      } else if (token.group().equals(")")) {
        operandSize = ++size - Objects.requireNonNullElse(groupStartSizes.poll(), 0L);
      } else {
        isNestingKnown &= !token.group().equals("[");
        size += quoted == null ? 1 : quoted.length();
        operandSize = 1;
      }
    }
    return size <= MAX_EXPANDED_SIZE;
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw new ApiException(ErrorCode.INVALID_REGULAR_EXPRESSION, "The pattern " + problem);
    }
  }
}
