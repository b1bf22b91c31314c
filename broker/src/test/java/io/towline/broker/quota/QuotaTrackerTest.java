package io.towline.broker.quota;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.QuotaEntity;
import io.towline.protocol.metadata.QuotaEntityPart;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class QuotaTrackerTest {
  private static final QuotaTracker.Kind KIND = QuotaTracker.Kind.PRODUCED_BYTES;

  private final Map<QuotaEntity, SortedMap<String, Double>> quotas = new HashMap<>();
  private final QuotaTracker tracker = new QuotaTracker(10, /* heapBytes= */ 16 << 20);

  @Test
  void prefersAUsersQuotaToAClientIdsAndANameToTheDefault() {
    List<List<QuotaEntityPart>> ascendingPrecedence =
        List.of(
            List.of(createClient(null)),
            List.of(createClient("app")),
            List.of(createUser(null)),
            List.of(createUser(null), createClient(null)),
            List.of(createUser(null), createClient("app")),
            List.of(createUser("alice")),
            List.of(createUser("alice"), createClient(null)),
            List.of(createUser("alice"), createClient("app")));
    assertThat(findLimit("alice", "app")).isNull();
    for (int index = 0; index < ascendingPrecedence.size(); index++) {
      setQuota(ascendingPrecedence.get(index), index + 1);
      assertThat(findLimit("alice", "app").ratePerSecond()).isEqualTo(index + 1);
    }
  }

  @Test
  void sharesAUsersQuotaAmongItsClientsButNotWithOtherUsers() {
    setQuota(List.of(createUser(null)), 1000);
    assertThat(tracker.charge(findLimit("alice", "first"), 10_000, 0)).isZero();
    assertThat(tracker.charge(findLimit("alice", "second"), 500, 0)).isEqualTo(500);
    assertThat(tracker.charge(findLimit("bob", "first"), 500, 0)).isZero();
  }

  @Test
  void holdsAClientThatObeysItsPausesToTheRate() {
    setQuota(List.of(createClient("app")), 1000);
    long nowNanos = SECONDS.toNanos(500);
    for (int count = 0; count < 1100; count++) {
      nowNanos += MILLISECONDS.toNanos(tracker.charge(findLimit("alice", "app"), 100, nowNanos));
    }
    assertThat(nowNanos).isBetween(SECONDS.toNanos(600), SECONDS.toNanos(601));
  }

  @Test
  void separatesLongClientIdsWithoutKeepingThem() {
    setQuota(List.of(createClient(null)), 1000);
    String prefix = "x".repeat(32_000);

    assertThat(findLimit("alice", prefix + 1).account().clientId()).hasSizeLessThan(300);
    assertThat(tracker.charge(findLimit("alice", prefix + 1), 10_000, 0)).isZero();
    assertThat(tracker.charge(findLimit("alice", prefix + 2), 10_000, 0)).isZero();
    assertThat(tracker.charge(findLimit("alice", prefix + 1), 500, 0)).isEqualTo(500);
  }

  @Test
  void sharesOneAccountAmongTheClientsThatDoNotFitTheHeap() {
    setQuota(List.of(createClient(null)), 1000);
    for (int index = 0; index <= 1024; index++) {
      assertThat(tracker.charge(findLimit("alice", "client-" + index), 10_000, 0)).isZero();
    }

    assertThat(tracker.charge(findLimit("alice", "last"), 500, 0)).isEqualTo(500);
  }

  @Test
  void servesARefusedClientAfterAFasterOneHasOverdrawnTheAccount() {
    setQuota(List.of(createClient(null)), 1000);
    QuotaTracker.Limit limit = findLimit("alice", "app");
    tracker.charge(limit, 20_000, 0);
    var fetcher = new QuotaFetcher();
    assertThat(tracker.getAllowance(limit, fetcher, 0)).isZero();
    tracker.chargeFetch(limit, fetcher, 0, 0);
    assertThat(tracker.getAllowance(limit, fetcher, 0)).isEqualTo(1000);

    tracker.charge(limit, 10_001, 0);
    assertThat(tracker.getAllowance(limit, fetcher, 0)).isZero();
  }

  // journal/bugs/network/N-026-shared-quota-starvation.md
  @ParameterizedTest
  @CsvSource({
    "10, 150000, 0",
    "40, 150000, 0",
    "200, 600000, 0",
    "20, 600000, 1000000",
    "4, 600000, 4000000"
  })
  void servesEachConsumerOfOneQuota(int consumerCount, int durationMs, int batchBytes) {
    long[] fetchedBytes = simulateFetchedBytes(consumerCount, durationMs, batchBytes);

    assertThat(fetchedBytes).doesNotContain(0);
    // The first burst, and a debt of two bursts and one share.
    assertThat(LongStream.of(fetchedBytes).sum())
        .isBetween(100L * durationMs, 100L * (durationMs + 31_000) + batchBytes);
  }

  @ParameterizedTest
  @CsvSource({"1000000, true", "2000, true", "1001, false", "999, false"})
  void onlyALargeRiseEmptiesTheQueue(int newRate, boolean isAllowanceExpected) {
    setQuota(List.of(createClient(null)), 1000);
    QuotaTracker.Limit limit = findLimit("alice", "app");
    tracker.charge(limit, 40_000, 0);
    for (QuotaFetcher fetcher : Stream.generate(QuotaFetcher::new).limit(30).toList()) {
      for (int attempt = 0; attempt < 2; attempt++) {
        tracker.chargeFetch(limit, fetcher, tracker.getAllowance(limit, fetcher, 0), 0);
      }
    }

    var changed = new QuotaTracker.Limit(limit.account(), newRate);
    tracker.charge(changed, 0, 0);

    // The first debt has ended by then, but the queue's deadlines have not.
    long laterNanos = MILLISECONDS.toNanos(31_000);
    assertThat(tracker.getAllowance(changed, new QuotaFetcher(), laterNanos) > 0)
        .isEqualTo(isAllowanceExpected);
  }

  @ParameterizedTest
  @CsvSource({"true, 10000", "false, 0"})
  void onlyOpenConnectionsPrecedeANewConsumer(boolean isClosed, int expectedBytes) {
    setQuota(List.of(createClient(null)), 1000);
    QuotaTracker.Limit limit = findLimit("alice", "app");
    tracker.charge(limit, 40_000, 0);
    for (QuotaFetcher fetcher : Stream.generate(QuotaFetcher::new).limit(30).toList()) {
      for (int attempt = 0; attempt < 2; attempt++) {
        tracker.chargeFetch(limit, fetcher, tracker.getAllowance(limit, fetcher, 0), 0);
      }
      fetcher.isClosed = isClosed;
    }

    // The debt has ended by then, but the queue's deadlines have not.
    assertThat(tracker.getAllowance(limit, new QuotaFetcher(), MILLISECONDS.toNanos(31_000)))
        .isEqualTo(expectedBytes);
  }

  @Test
  void servesOthersAfterTheWaitingConsumersHaveDisconnected() {
    setQuota(List.of(createClient(null)), 1000);
    QuotaTracker.Limit limit = findLimit("alice", "app");
    tracker.charge(limit, 40_000, 0);
    var remaining = new QuotaFetcher();
    for (QuotaFetcher fetcher :
        Stream.concat(Stream.generate(QuotaFetcher::new).limit(30), Stream.of(remaining))
            .toList()) {
      for (int attempt = 0; attempt < 2; attempt++) {
        tracker.chargeFetch(limit, fetcher, tracker.getAllowance(limit, fetcher, 0), 0);
      }
    }
    assertThat(tracker.getAllowance(limit, remaining, MILLISECONDS.toNanos(20_000))).isZero();

    long laterNanos = MILLISECONDS.toNanos(60_000);
    tracker.charge(limit, 20_000, laterNanos);

    assertThat(tracker.getAllowance(limit, remaining, laterNanos)).isEqualTo(1000);
  }

  /**
   * Returns the bytes that each consumer gets in {@code durationMs} of simulated time. Each takes
   * its whole allowance or one larger batch, and consumer {@code index} resumes {@code index + 1}
   * ms after its throttle.
   */
  private static long[] simulateFetchedBytes(int consumerCount, int durationMs, int batchBytes) {
    var shared = new QuotaTracker(10, /* heapBytes= */ 16 << 20);
    var account = new QuotaTracker.Account(QuotaTracker.Kind.FETCHED_BYTES, "alice", null);
    var limit = new QuotaTracker.Limit(account, 100_000);
    var fetchedBytes = new long[consumerCount];
    var resumeTimesMs = new long[consumerCount];
    List<QuotaFetcher> fetchers = Stream.generate(QuotaFetcher::new).limit(consumerCount).toList();
    for (long nowMs = 0; nowMs < durationMs; nowMs++) {
      for (int index = 0; index < consumerCount; index++) {
        if (resumeTimesMs[index] <= nowMs) {
          long nowNanos = MILLISECONDS.toNanos(nowMs);
          int allowanceBytes = shared.getAllowance(limit, fetchers.get(index), nowNanos);
          int sizeBytes = allowanceBytes == 0 ? 0 : Math.max(allowanceBytes, batchBytes);
          fetchedBytes[index] += sizeBytes;
          resumeTimesMs[index] =
              nowMs
                  + shared.chargeFetch(limit, fetchers.get(index), sizeBytes, nowNanos)
                  + index
                  + 1;
        }
      }
    }
    return fetchedBytes;
  }

  private QuotaTracker.Limit findLimit(String user, String clientId) {
    return QuotaTracker.findLimit(quotas, KIND, user, clientId);
  }

  private void setQuota(List<QuotaEntityPart> parts, double rate) {
    quotas.put(new QuotaEntity(parts), new TreeMap<>(Map.of("producer_byte_rate", rate)));
  }

  private static QuotaEntityPart createUser(String name) {
    return new QuotaEntityPart(QuotaEntity.USER, name);
  }

  private static QuotaEntityPart createClient(String name) {
    return new QuotaEntityPart(QuotaEntity.CLIENT_ID, name);
  }
}
