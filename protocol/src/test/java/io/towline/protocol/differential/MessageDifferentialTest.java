package io.towline.protocol.differential;

import static io.towline.protocol.differential.ValueComparison.assertEqualValues;
import static io.towline.protocol.differential.ValueComparison.formatHex;
import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.protocol.MessageUtil;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks every schema, in every version, against stock's message classes with seeded values. */
class MessageDifferentialTest {
  private static final int SEED_COUNT = 60;
  private static final String ALL_PAIRS = "io.towline.protocol.differential.SchemaPair#listAll";

  @ParameterizedTest
  @MethodSource(ALL_PAIRS)
  void hasStockVersionRange(SchemaPair pair) throws Exception {
    Message stock = pair.createStockMessage();
    assertThat(List.of(pair.codec().minVersion(), pair.codec().maxVersion()))
        .as(pair.toString())
        .containsExactly(stock.lowestSupportedVersion(), pair.getStockMaxVersion());
  }

  @ParameterizedTest
  @MethodSource(ALL_PAIRS)
  void buildsStockDefaults(SchemaPair pair) throws Exception {
    assertEqualValues(pair.toString(), pair.createDefaultValue(), pair.createStockMessage());
  }

  @ParameterizedTest
  @MethodSource(ALL_PAIRS)
  void writesWhatStockReadsAndWrites(SchemaPair pair) throws Exception {
    checkVersionsAndSeeds(
        pair,
        (version, seed) -> {
          Object value = new RandomValues(seed, version, false).generateRecord(pair.codec().type());
          ByteBuffer bytes = encodeValue(pair, value, version);
          Message stock = assertEqualDecoding(pair, bytes, version);
          assertThat(formatHex(bytes)).isEqualTo(formatHex(encodeStock(stock, version)));
        });
  }

  @ParameterizedTest
  @MethodSource(ALL_PAIRS)
  void readsAndRewritesWhatStockWrites(SchemaPair pair) throws Exception {
    checkVersionsAndSeeds(
        pair,
        (version, seed) -> {
          Message stock =
              new RandomValues(seed, version, false).generateStockMessage(pair.stockClass());
          ByteBuffer bytes = encodeStock(stock, version);
          assertEqualDecoding(pair, bytes, version);
          assertThat(formatHex(encodeValue(pair, pair.codec().decode(bytes, version), version)))
              .isEqualTo(formatHex(bytes));
        });
  }

  @ParameterizedTest
  @MethodSource(ALL_PAIRS)
  void skipsUnknownTags(SchemaPair pair) throws Exception {
    checkVersionsAndSeeds(
        pair,
        (version, seed) -> {
          Message stock =
              new RandomValues(seed, version, true).generateStockMessage(pair.stockClass());
          assertEqualDecoding(pair, encodeStock(stock, version), version);
        });
  }

  @ParameterizedTest
  @EnumSource(ApiKey.class)
  void usesStockKeysAndHeaderVersions(ApiKey key) {
    ApiKeys stock = ApiKeys.forId(key.id());
    assertThat(key.name()).isEqualTo(stock.name());
    Api<?, ?> api = Api.findById(key.id());
    for (short version = 0; api != null && version <= api.maxVersion(); version++) {
      if (version >= api.minVersion()) {
        assertThat(api.getRequestHeaderVersion(version))
            .isEqualTo(stock.requestHeaderVersion(version));
        assertThat(api.getResponseHeaderVersion(version))
            .isEqualTo(stock.responseHeaderVersion(version));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(Errors.class)
  void hasStockErrorCodes(Errors stock) {
    ErrorCode error = ErrorCode.forCode(stock.code());
    assertThat(error.name()).isEqualTo(stock.name());
    assertThat(error.code()).isEqualTo(stock.code());
    assertThat(error.isRetriable()).isEqualTo(stock.exception() instanceof RetriableException);
  }

  private interface Check {
    void run(short version, long seed) throws Exception;
  }

  private static void checkVersionsAndSeeds(SchemaPair pair, Check check) {
    for (short version = pair.codec().minVersion();
        version <= pair.codec().maxVersion();
        version++) {
      for (long seed = 0; seed < SEED_COUNT; seed++) {
        try {
          // Consecutive small seeds give java.util.Random nearly equal first values.
          check.run(version, new SplittableRandom(seed).nextLong());
        } catch (Exception | AssertionError e) {
          throw new AssertionError(
              "%s version=%d seed=%d: %s".formatted(pair, version, seed, e), e);
        }
      }
    }
  }

  private static Message assertEqualDecoding(SchemaPair pair, ByteBuffer bytes, short version)
      throws ReflectiveOperationException {
    Message stock = pair.createStockMessage();
    stock.read(new ByteBufferAccessor(bytes.slice()), version);
    var reader = new WireReader(bytes);
    assertEqualValues(pair.toString(), pair.codec().read(reader, version), stock);
    assertThat(reader.remaining()).isZero();
    return stock;
  }

  private static ByteBuffer encodeValue(SchemaPair pair, Object value, short version) {
    var writer = new WireWriter();
    pair.codec().writeObject(writer, value, version);
    return writer.toBuffer();
  }

  private static ByteBuffer encodeStock(Message message, short version) {
    return MessageUtil.toByteBufferAccessor(message, version).buffer();
  }
}
