package io.towline.metadata.config;

import io.towline.metadata.MetadataView;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.ConfigRecord;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The balancer's state in the metadata log. Readers skip malformed entries. */
public final class BalanceStore {
  /** A rebalance that has been decided and is not complete. */
  public enum Run {
    NONE,
    AUTOMATIC,
    COMMAND
  }

  /** A reassignment that the balancer has started, with the name of its reason. */
  public record StoredMove(Uuid topicId, int index, String reason, int[] target) {}

  private static final ExtensionStore SWITCHES = ExtensionStore.createUnsharded("towline.balance.");
  private static final ExtensionStore DRAINS = ExtensionStore.createUnsharded("towline.drain.");
  private static final ExtensionStore FACTORS = ExtensionStore.createUnsharded("towline.factor.");
  private static final ExtensionStore ABSENCES =
      ExtensionStore.createSharded("towline.absent.", String::hashCode);
  private static final ExtensionStore MANUAL =
      ExtensionStore.createSharded("towline.manual.", String::hashCode);
  private static final ExtensionStore MOVES =
      ExtensionStore.createSharded("towline.move.", String::hashCode);

  private static final String ENABLED_KEY = "enabled";
  private static final String RUN_KEY = "run";
  private static final String ALL_PARTITIONS = "*";

  private BalanceStore() {}

  /** Returns whether the balancer has ever been switched on or off in this log. */
  public static boolean hasSwitch(MetadataView image) {
    return SWITCHES.findValue(image, ENABLED_KEY) != null;
  }

  public static boolean isEnabled(MetadataView image) {
    return Boolean.parseBoolean(SWITCHES.findValue(image, ENABLED_KEY));
  }

  public static ConfigRecord createSwitchRecord(boolean isEnabled) {
    return SWITCHES.createRecord(ENABLED_KEY, Boolean.toString(isEnabled));
  }

  public static Run getRun(MetadataView image) {
    return Objects.requireNonNullElse(
        tryParse(SWITCHES.findValue(image, RUN_KEY), Run::valueOf), Run.NONE);
  }

  public static ConfigRecord createRunRecord(Run run) {
    return SWITCHES.createRecord(RUN_KEY, run == Run.NONE ? null : run.name());
  }

  public static SortedSet<Integer> listDrainedBrokerIds(MetadataView image) {
    return new TreeSet<>(readEntries(DRAINS, image, Integer::valueOf, value -> value).keySet());
  }

  public static ConfigRecord createDrainRecord(int brokerId, boolean isDrained) {
    return DRAINS.createRecord(Integer.toString(brokerId), isDrained ? "true" : null);
  }

  /** Returns the replication factors that topics are being changed to, by topic id. */
  public static SortedMap<Uuid, Integer> listReplicationFactors(MetadataView image) {
    var factors = readEntries(FACTORS, image, Uuid::parse, Integer::valueOf);
    factors.values().removeIf(factor -> factor < 1 || factor > Short.MAX_VALUE);
    return factors;
  }

  public static ConfigRecord createFactorRecord(Uuid topicId, @Nullable Integer factor) {
    return FACTORS.createRecord(topicId.toString(), factor == null ? null : factor.toString());
  }

  /** Returns the wall clock time since which each broker has been absent, by id. */
  public static SortedMap<Integer, Long> listAbsences(MetadataView image) {
    return readEntries(ABSENCES, image, Integer::valueOf, Long::valueOf);
  }

  public static ConfigRecord createAbsenceRecord(int brokerId, @Nullable Long sinceMs) {
    return ABSENCES.createRecord(
        Integer.toString(brokerId), sinceMs == null ? null : sinceMs.toString());
  }

  /** Returns a filter for the indexes of the topic's manually assigned partitions. */
  public static IntPredicate getManualPartitions(MetadataView image, Uuid topicId) {
    String value = MANUAL.findValue(image, topicId.toString());
    if (value == null) {
      return _ -> false;
    }
    BitSet indexes = findManualIndexes(value);
    return indexes == null ? _ -> true : indexes::get;
  }

  /**
   * Returns the record that adds {@code indexes} to the manual partitions, or null if none is new.
   */
  public static @Nullable ConfigRecord createManualRecord(
      MetadataView image, Uuid topicId, int partitionCount, BitSet indexes) {
    String previous = MANUAL.findValue(image, topicId.toString());
    BitSet merged = previous == null ? new BitSet() : findManualIndexes(previous);
    if (merged == null) {
      return null;
    }
    merged.or(indexes);
    String value = Base64.getEncoder().encodeToString(merged.toByteArray());
    if (merged.cardinality() >= partitionCount || value.length() > ExtensionStore.MAX_VALUE_BYTES) {
      value = ALL_PARTITIONS;
    }
    return value.equals(previous) ? null : MANUAL.createRecord(topicId.toString(), value);
  }

  public static boolean hasManualPartitions(MetadataView image, Uuid topicId) {
    return MANUAL.findValue(image, topicId.toString()) != null;
  }

  public static List<Uuid> listManualTopicIds(MetadataView image) {
    return List.copyOf(readEntries(MANUAL, image, Uuid::parse, value -> value).keySet());
  }

  public static ConfigRecord createManualRemoval(Uuid topicId) {
    return MANUAL.createRecord(topicId.toString(), null);
  }

  public static List<StoredMove> listMoves(MetadataView image) {
    return MOVES
        .streamEntries(image)
        .map(entry -> tryParse(entry.getKey() + " " + entry.getValue(), BalanceStore::parseMove))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the target of the balancer's move of a partition, or null if it has none. */
  public static int @Nullable [] findMoveTarget(MetadataView image, Uuid topicId, int index) {
    StoredMove move = findMove(image, topicId, index);
    return move == null ? null : move.target();
  }

  public static @Nullable StoredMove findMove(MetadataView image, Uuid topicId, int index) {
    String key = topicId + ":" + index;
    String value = MOVES.findValue(image, key);
    return value == null ? null : tryParse(key + " " + value, BalanceStore::parseMove);
  }

  /**
   * Returns whether an assignment only changes the leader. It lists that leader as removing, which
   * makes it hand over its {@code acks=1} records, but the stored target retains every replica.
   */
  public static boolean isHandover(
      MetadataView image, Uuid topicId, int index, int[] replicas, int[] adding, int[] removing) {
    return adding.length == 0
        && removing.length == 1
        && Arrays.equals(findMoveTarget(image, topicId, index), replicas);
  }

  public static ConfigRecord createMoveRecord(StoredMove move) {
    String target =
        Arrays.stream(move.target()).mapToObj(Integer::toString).collect(Collectors.joining(" "));
    return MOVES.createRecord(move.topicId() + ":" + move.index(), move.reason() + " " + target);
  }

  public static ConfigRecord createMoveRemoval(Uuid topicId, int index) {
    return MOVES.createRecord(topicId + ":" + index, null);
  }

  private static StoredMove parseMove(String text) {
    String[] fields = text.split("[: ]", -1);
    if (fields.length < 4) {
      throw new IllegalArgumentException("Expected at least 4 fields in " + text);
    }
    return new StoredMove(
        Uuid.parse(fields[0]),
        Integer.parseInt(fields[1]),
        fields[2],
        Arrays.stream(fields).skip(3).mapToInt(Integer::parseInt).toArray());
  }

  /** Returns null for all partitions, which is also the safe reading of a malformed value. */
  private static @Nullable BitSet findManualIndexes(String value) {
    return value.equals(ALL_PARTITIONS)
        ? null
        : tryParse(value, text -> BitSet.valueOf(Base64.getDecoder().decode(text)));
  }

  private static <K extends Comparable<K>, V> SortedMap<K, V> readEntries(
      ExtensionStore store,
      MetadataView image,
      Function<String, K> keyParser,
      Function<String, V> valueParser) {
    var entries = new TreeMap<K, V>();
    for (Map.Entry<String, String> entry : store.streamEntries(image).toList()) {
      K key = tryParse(entry.getKey(), keyParser);
      V value = tryParse(entry.getValue(), valueParser);
      if (key != null && value != null && key.toString().equals(entry.getKey())) {
        entries.put(key, value);
      }
    }
    return entries;
  }

  private static <T> @Nullable T tryParse(@Nullable String text, Function<String, T> parser) {
    try {
      return text == null ? null : parser.apply(text);
    } catch (IllegalArgumentException _) {
      return null;
    }
  }
}
