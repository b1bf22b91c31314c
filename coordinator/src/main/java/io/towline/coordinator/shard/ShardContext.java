package io.towline.coordinator.shard;

import io.towline.config.Config;
import io.towline.config.Setting;
import io.towline.coordinator.record.RecordType;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataView;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.metadata.config.GroupConfigs;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import java.nio.ByteBuffer;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The inputs of one shard, and the records that it has written since the last batch. */
public final class ShardContext {
  /** Two strings of this length, as in an error message, fit an int16 byte count in UTF-8. */
  private static final int MAX_STRING_LENGTH = 5_000;

  private final Config config;
  private final EffectiveConfigs groupConfigs;
  private final CoordinatorEnvironment environment;
  private final StateMemory memory;
  private final BackgroundTasks backgroundTasks;
  private final ShardHost host;
  private final Timers timers;
  private final TopicChanges topicChanges;
  private final RecordBatchBuilder batch = new RecordBatchBuilder();
  private final IdentityHashMap<Setting<?>, Long> numbers = new IdentityHashMap<>();

  ShardContext(
      Config config,
      CoordinatorEnvironment environment,
      StateMemory memory,
      BackgroundTasks backgroundTasks,
      ShardHost host) {
    this.backgroundTasks = backgroundTasks;
    this.host = host;
    this.memory = memory;
    this.config = config;
    this.environment = environment;
    groupConfigs = new EffectiveConfigs(config);
    timers = new Timers(environment::getNowMs);
    topicChanges = new TopicChanges(environment.getMetadata().endOffset());
  }

  /** Refuses a request that has a string too long for a record, before it changes anything. */
  public static void checkLengths(@Nullable String... values) {
    for (String value : values) {
      if (value != null && value.length() > MAX_STRING_LENGTH) {
        throw new ApiException(
            ErrorCode.INVALID_REQUEST,
            "A string has length=%d, above the limit of %d"
                .formatted(value.length(), MAX_STRING_LENGTH));
      }
    }
  }

  public Config getConfig() {
    return config;
  }

  /** Returns a numeric broker setting, which is parsed only once. */
  public long getNumber(Setting<? extends Number> setting) {
    return numbers.computeIfAbsent(setting, _ -> config.get(setting).longValue());
  }

  /** Returns a dynamic group config, such as {@code consumer.session.timeout.ms}. */
  public int getGroupConfig(String groupId, String name) {
    return (Integer) getGroupValue(groupId, name);
  }

  /** Like {@link #getGroupConfig}, for a config of any type. */
  public Object getGroupValue(String groupId, String name) {
    MetadataView metadata = getMetadata();
    Map<String, String> overrides =
        metadata.configs().get(new ConfigResource(ConfigResource.GROUP, groupId));
    return groupConfigs.getValue(
        metadata, overrides, Objects.requireNonNull(GroupConfigs.KEYS.find(name)));
  }

  public MetadataView getMetadata() {
    return environment.getMetadata();
  }

  public long getNowMs() {
    return environment.getNowMs();
  }

  /** Returns the time to store. One slow clock must not make new state look old. */
  public long getWallClockMs() {
    return Math.max(environment.getWallClockMs(), environment.getRemoteClocks().getLatestTimeMs());
  }

  /** Returns the time by which stored state expires. One fast clock must not delete it. */
  public long getExpiryClockMs() {
    return Math.min(
        environment.getWallClockMs(), environment.getRemoteClocks().getEarliestTimeMs());
  }

  /** Like {@link #getExpiryClockMs()}, but without the forward steps within {@code retentionMs}. */
  public long getExpiryClockMs(long retentionMs) {
    return Math.min(
        environment.getWallClockMs(),
        environment.getRemoteClocks().getExpiryTimeMs(retentionMs, Long.MAX_VALUE));
  }

  public ShardHost getHost() {
    return host;
  }

  public StateMemory getMemory() {
    return memory;
  }

  public BackgroundTasks getBackgroundTasks() {
    return backgroundTasks;
  }

  public TopicChanges getTopicChanges() {
    return topicChanges;
  }

  public Timers getTimers() {
    return timers;
  }

  /** Runs {@code task} soon, or never if the shard is read-only and so loads again later. */
  public void runWhenWritable(Runnable task) {
    timers.create(task).restart(0);
  }

  public String generateId() {
    return Uuid.generate(environment.getRandom()).toString();
  }

  /** Adds a record to the next batch; a null {@code value} is a tombstone. */
  public <K, V> void write(RecordType<K, V> type, K key, @Nullable V value) {
    writeEncoded(type.encodeKey(key), value == null ? null : type.encodeValue(value));
  }

  public void writeEncoded(ByteBuffer key, @Nullable ByteBuffer value) {
    batch.append(getWallClockMs(), key, value);
  }

  boolean hasRecords() {
    return batch.recordCount() > 0;
  }

  int getBatchBytes() {
    return batch.sizeBytes();
  }

  /** Returns the records written since the last call, or null if there are none. */
  @Nullable RecordBatch takeBatch() {
    return hasRecords() ? RecordBatch.wrap(batch.build(0, 0)) : null;
  }
}
