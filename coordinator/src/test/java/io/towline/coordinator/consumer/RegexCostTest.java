package io.towline.coordinator.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RegexCostTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "(?i)\u1c80",
        "(?si:\\x{0000001c88})",
        "(?i)orders-[^\\x{80}-\\x{ffff}]+",
        "((a{1000}){1000}){1000}",
        "((a{0,1000}[(]){1000,}[(]){1000}",
        "((a{1000}[](]){1000}[^](]){1000}",
        "((a{1000}\\Q(\\E){1000}\\(){1000}",
        "[+-[:alpha:]((a{1000}){1000}){1000}]",
        "a{1000}(?i){1000}\\Q\\E{1000}"
      })
  void refusesAPatternWhoseCompilationWouldNotEnd(String regex) {
    assertThatThrownBy(() -> RegexSubscriptions.compile(regex))
        .isInstanceOfSatisfying(
            ApiException.class,
            e -> assertThat(e.error()).isEqualTo(ErrorCode.INVALID_REGULAR_EXPRESSION));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\pL", "B-\\x{1000}"})
  void refusesAClassOfManyWideParts(String part) {
    assertThatThrownBy(() -> RegexSubscriptions.compile("(?i)[" + part.repeat(400) + "]"))
        .isInstanceOf(ApiException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      value = {
        "orders-\\d{4}-\\d{2}-[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{12} orders-2026-01-01234567-89ab-cdef-0123-456789abcdef",
        "(a|b){1,50}\\Q.\\E([[:digit:]]{1,3}\\.){1,50}(?:x{1,9}){1,50} ab.10.0.x",
        "(?i)orders-\u00e4[\u0430-\u044f]\\pL ORDERS-\u00c4\u0416z"
      })
  void acceptsAnOrdinaryPattern(String regex, String name) {
    assertThat(RegexSubscriptions.compile(regex).matches(name)).isTrue();
  }

  @Test
  void stopsMatchingAPatternThatKeepsHundredsOfStatesActive() {
    // Each match of this pattern takes about 700 microseconds.
    var cpuNanos = new AtomicLong();
    var matcher = new BoundedMatcher("(.*){400}b", () -> cpuNanos.addAndGet(700_000));

    assertThatThrownBy(() ->
            IntStream.range(0, 10_000)
                .forEach(index -> matcher.matches("shipment-tracking-producer-" + index)))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining("too long");
  }

  @Test
  void acceptsTheMatchingCostOfALongListOfAlternatives() {
    String name = "production.eu-west-1.tenant7-billing.invoice-events";
    long matchNanos = 8_000L * name.length();
    var cpuNanos = new AtomicLong();
    var matcher = new BoundedMatcher(".*tenant7-.*", () -> cpuNanos.addAndGet(matchNanos));

    assertThat(IntStream.range(0, 10_000).allMatch(_ -> matcher.matches(name))).isTrue();
  }

  @Test
  void foldsEveryAcceptedCharacterAndMatchesItAgainstAnUnfoldableOne() {
    for (int codePoint = 0; codePoint < 0x1c80; codePoint++) {
      var pattern = RegexSubscriptions.compile("(?i)\\x{%x}".formatted(codePoint));
      assertThat(pattern.matches(Character.toString(codePoint))).isTrue();
      assertThat(pattern.matches("\u1c80\u1c80")).isFalse();
    }
    assertThat(
            RegexSubscriptions.compile("(?i)\\p{Cyrillic}\\W[^a][[:^alpha:]]\\PN\\p{Any}")
                .matches("\u0416" + "\u1c80".repeat(5)))
        .isTrue();
  }
}
