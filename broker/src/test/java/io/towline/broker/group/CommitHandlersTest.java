package io.towline.broker.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.ErrorCode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommitHandlersTest {
  @ParameterizedTest
  @CsvSource({"1, COORDINATOR_NOT_AVAILABLE", "3, COORDINATOR_LOAD_IN_PROGRESS"})
  void reportsAnOutdatedVerificationWithAnErrorThatProducersRetry(
      short version, ErrorCode expectedError) {
    assertThat(CommitHandlers.convertError(ErrorCode.CONCURRENT_TRANSACTIONS, version))
        .isEqualTo(expectedError);
  }
}
