package io.towline.systemtests.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.Setting;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.metadata.config.ConfigKey;
import io.towline.metadata.config.ConfigKeys;
import io.towline.metadata.config.ConfigValidator;
import io.towline.metadata.feature.Feature;
import io.towline.protocol.ApiException;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.SupportedFeature;
import io.towline.server.setup.SettingCatalog;
import io.towline.testkit.Distribution;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares every config key of each supported stock release with Towline's. Stock's own classes
 * decide on values around each bound and choice of the key.
 */
class ConfigComparisonTest {
  private static final Config CONFIG =
      new Config(
          "node.properties",
          Map.of(
              "node.id",
              "1",
              "process.roles",
              "broker",
              "controller.quorum.voters",
              "9@localhost:9093",
              "controller.listener.names",
              "CONTROLLER",
              "listeners",
              "PLAINTEXT://localhost:9092"));
  private static final String LISTENER_PREFIX = "listener.name.plaintext.";
  private static final Set<String> COMMON_VALUES =
      splitWords(
          "x true TRUE false 0.5 1.5 NaN -3 -2 -1 0 1 2 32768 2147483647 2147483648 9223372036854775807 a,a a,,b *");

  /**
   * A valid value depends on other keys or on the broker's machine, so a controller cannot tell.
   */
  private static final Set<String> CONTEXT_DEPENDENT_KEYS =
      splitWords(
          """
          config.providers cordoned.log.dirs group.consumer.assignment.interval.ms
          group.share.assignment.interval.ms group.streams.assignment.interval.ms listeners
          listener.security.protocol.map log.cleaner.dedupe.buffer.size log.cleaner.threads
          max.connections.per.ip max.connections.per.ip.overrides principal.builder.class
          ssl.client.auth ssl.engine.factory.class
          """);

  /** Stock parses any text, and interprets it only later in its start-up. */
  private static final Set<String> LATE_CHECKED_KEYS =
      splitWords(
          "authorizer.class.name group.consumer.assignors metadata.log.segment.bytes process.roles ssl.principal.mapping.rules");

  private static final Map<Distribution, StockDefinitions> RELEASES =
      new EnumMap<>(Distribution.class);

  private final List<String> differences = new ArrayList<>();
  private int comparisonCount;

  @BeforeAll
  static void loadReleases(@TempDir Path directory) throws Exception {
    for (Distribution release : listReleases()) {
      RELEASES.put(release, new StockDefinitions(release, CONFIG.values(), directory));
    }
  }

  @AfterAll
  static void closeReleases() throws IOException {
    for (StockDefinitions stock : RELEASES.values()) {
      stock.close();
    }
  }

  static List<Distribution> listReleases() {
    return Arrays.stream(Distribution.values()).filter(Distribution::isStock).toList();
  }

  @ParameterizedTest
  @MethodSource("listReleases")
  void controllerAcceptsTheSameTopicGroupAndClientMetricsValues(Distribution release)
      throws Exception {
    StockDefinitions stock = RELEASES.get(release);
    MetadataImage image = createImageWithBroker(stock.getMetadataLevel());
    var validator = new ConfigValidator(CONFIG);
    Map<Byte, Consumer<Map<String, String>>> checks =
        Map.of(
            ConfigResource.TOPIC, values -> validator.validateTopic(image, Map.of(), values),
            ConfigResource.GROUP, validator::validateGroup,
            ConfigResource.CLIENT_METRICS,
                values -> validator.validateClientMetrics(image, Map.of(), values));
    for (byte type : checks.keySet()) {
      for (StockDefinitions.Key key : stock.listKeys(type)) {
        ConfigKey<?> ownKey = ConfigKeys.findForType(type).find(key.name());
        assertThat(ownKey).as(key.name()).isNotNull();
        compareResults("type of " + key.name(), key.type(), ownKey.setting().type());
        if (type == ConfigResource.TOPIC) {
          compareResults(
              "synonyms of " + key.name(),
              stock.listSynonyms(key.name()),
              ownKey.synonyms().stream().map(ConfigKey.Synonym::name).toList());
        }
        if (release == Distribution.STOCK_4_4
            && !key.defaultText().equals("null")
            && !key.name().equals("min.insync.replicas")) {
          compareResults(
              "default of " + key.name(), key.defaultText(), ownKey.setting().defaultText());
        }
        for (String value : listValues(key)) {
          compareResults(
              key.name() + "=" + value,
              stock.acceptsOverride(type, key.name(), value),
              isAccepted(() -> checks.get(type).accept(Map.of(key.name(), value))));
        }
      }
    }
    assertNoDifference();
  }

  @ParameterizedTest
  @MethodSource("listReleases")
  void nodeStartsWithEveryFileValueThatStockAccepts(Distribution release) throws Exception {
    StockDefinitions stock = RELEASES.get(release);
    var ownTypes = new HashMap<String, Setting.Type>();
    SettingCatalog.getSettings().forEach(setting -> ownTypes.put(setting.name(), setting.type()));
    for (StockDefinitions.Key key : stock.listKeys(ConfigResource.BROKER)) {
      String name = key.name();
      if (!ownTypes.containsKey(name)) {
        continue;
      }
      if (release == Distribution.STOCK_4_4) {
        compareResults("type of " + name, key.type(), ownTypes.get(name));
      }
      for (String value : listValues(key)) {
        boolean isComparable =
            !LATE_CHECKED_KEYS.contains(name)
                || (!value.isEmpty() && value.equals(key.defaultText()));
        // Stock before 4.4 parses this value, but no node of any role can run with it.
        boolean isNegativeFetchTimeout =
            name.equals("controller.quorum.fetch.timeout.ms") && value.startsWith("-");
        if (isComparable && !isNegativeFetchTimeout && stock.acceptsFileValue(name, value)) {
          compareResults(
              name + "=" + value,
              true,
              isAccepted(() -> SettingCatalog.validate(CONFIG.withOverrides(Map.of(name, value)))));
        }
      }
    }
    assertNoDifference();
  }

  @Test
  void dynamicBrokerKeysFollowTheRulesOfTheReleases() throws Exception {
    var valuesByKey = new TreeMap<String, Set<String>>();
    for (StockDefinitions stock : RELEASES.values()) {
      for (StockDefinitions.Key key : stock.listKeys(ConfigResource.BROKER)) {
        valuesByKey.computeIfAbsent(key.name(), _ -> new TreeSet<>()).addAll(listValues(key));
        if (BrokerConfigs.findDynamicType(key.name()) != null
            && stock.equals(RELEASES.get(Distribution.STOCK_4_4))) {
          compareResults(
              "type of " + key.name(), key.type(), BrokerConfigs.findDynamicType(key.name()));
        }
      }
    }
    valuesByKey
        .get("listener.security.protocol.map")
        .add("PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT");
    valuesByKey
        .get("ssl.engine.factory.class")
        .add("org.apache.kafka.common.security.ssl.DefaultSslEngineFactory");
    for (Map.Entry<String, Set<String>> entry : valuesByKey.entrySet()) {
      compareDynamicKey(entry.getKey(), entry.getValue());
    }
    assertNoDifference();
  }

  private void compareDynamicKey(String name, Set<String> values) throws Exception {
    // Stock accepts any value for a key that it does not define.
    var releases = new ArrayList<StockDefinitions>();
    for (StockDefinitions stock : RELEASES.values()) {
      if (stock.listKeys(ConfigResource.BROKER).stream().anyMatch(key -> key.name().equals(name))) {
        releases.add(stock);
      }
    }
    String usedName = BrokerConfigs.isTlsStoreKey(name) ? LISTENER_PREFIX + name : name;
    boolean isDynamic = BrokerConfigs.findDynamicType(name) != null;
    MetadataImage oldestImage = createImageWithBroker(releases.getLast().getMetadataLevel());
    var acceptedValues = new ArrayList<String>();
    for (String value : values) {
      boolean isExpected = isAcceptedByAny(releases, usedName, value, true);
      if (isExpected) {
        acceptedValues.add(value);
      }
      if (isDynamic && (isExpected || !CONTEXT_DEPENDENT_KEYS.contains(name))) {
        compareResults(
            name + "=" + value,
            isExpected,
            isAccepted(() -> BrokerConfigs.validateValue(oldestImage, usedName, value)));
      }
    }
    compareResults(name + " is dynamic", !acceptedValues.isEmpty(), isDynamic);
    if (!acceptedValues.isEmpty()) {
      String value = acceptedValues.getFirst();
      compareResults(
          name + " needs a prefix",
          !isAcceptedByAny(releases, name, value, true),
          BrokerConfigs.isTlsStoreKey(name));
      for (String form : List.of(name, LISTENER_PREFIX + name)) {
        compareResults(
            form + " is per broker",
            !isAcceptedByAny(releases, form, value, false),
            BrokerConfigs.isPerBroker(form));
      }
    }
  }

  private static boolean isAcceptedByAny(
      List<StockDefinitions> releases, String name, String value, boolean isPerBroker)
      throws Exception {
    for (StockDefinitions stock : releases) {
      if (stock.acceptsDynamicValue(name, value, isPerBroker)) {
        return true;
      }
    }
    return false;
  }

  private static Set<String> listValues(StockDefinitions.Key key) {
    var values = new TreeSet<>(COMMON_VALUES);
    values.addAll(List.of("", key.defaultText()));
    for (String word : splitWords(key.validator().replaceAll("[\\[\\],]", " "))) {
      values.add(word);
      if (word.matches("-?\\d{1,18}")) {
        values.add(Long.toString(Long.parseLong(word) - 1));
        values.add(Long.toString(Long.parseLong(word) + 1));
      } else {
        values.addAll(
            List.of(
                word.toUpperCase(Locale.ROOT), word + "," + word, word.replaceFirst("-.*", "")));
      }
    }
    return values;
  }

  private static MetadataImage createImageWithBroker(short maxLevel) {
    String feature = Feature.METADATA.featureName();
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new FeatureLevelRecord(feature, maxLevel));
    builder.replay(
        new RegisterBrokerRecordBuilder()
            .setBrokerId(1)
            .setFeatures(List.of(new SupportedFeature(feature, (short) 7, maxLevel)))
            .build());
    return builder.build();
  }

  private void compareResults(String subject, Object stockResult, Object ownResult) {
    comparisonCount++;
    if (!stockResult.equals(ownResult)) {
      differences.add("%s: stock %s, Towline %s".formatted(subject, stockResult, ownResult));
    }
  }

  private void assertNoDifference() {
    assertThat(differences).isEmpty();
    assertThat(comparisonCount).isGreaterThan(500);
  }

  private static boolean isAccepted(Runnable check) {
    try {
      check.run();
      return true;
    } catch (ApiException | ConfigException _) {
      return false;
    }
  }

  private static Set<String> splitWords(String text) {
    return Pattern.compile("\\s+").splitAsStream(text).collect(Collectors.toSet());
  }
}
