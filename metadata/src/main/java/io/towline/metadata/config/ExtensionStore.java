package io.towline.metadata.config;

import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataView;
import io.towline.protocol.metadata.ConfigRecord;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A map of strings in the metadata log, for state that stock has no record for. Each entry is a
 * config of one of the 257 highest broker ids. Stock keeps such configs, and no client sees or
 * changes those of an id that is not registered.
 *
 * <p>A store's prefix and hash function are part of the stored format. An operator can register a
 * broker with such an id and store any config for it, so readers must accept malformed entries.
 */
public final class ExtensionStore {
  /** The most UTF-8 bytes of a value. Stock cannot read a record with a longer string. */
  public static final int MAX_VALUE_BYTES = Short.MAX_VALUE;

  /** A change copies the entries of one shard. */
  private static final int SHARD_COUNT = 256;

  private final String prefix;
  private final int firstShard;
  private final int shardCount;
  private final ToLongFunction<String> hashFunction;

  private ExtensionStore(
      String prefix, int firstShard, int shardCount, ToLongFunction<String> hashFunction) {
    this.prefix = prefix;
    this.firstShard = firstShard;
    this.shardCount = shardCount;
    this.hashFunction = hashFunction;
  }

  /** Creates a store for many keys. No other store's prefix may start with {@code prefix}. */
  public static ExtensionStore createSharded(String prefix, ToLongFunction<String> hashFunction) {
    return new ExtensionStore(prefix, 0, SHARD_COUNT, hashFunction);
  }

  /** Like {@link #createSharded}, for a few keys. */
  public static ExtensionStore createUnsharded(String prefix) {
    return new ExtensionStore(prefix, SHARD_COUNT, 1, _ -> 0);
  }

  public @Nullable String findValue(MetadataView image, String key) {
    return image.configs().get(getResource(key)).get(prefix + key);
  }

  /** Returns the record that sets {@code key}, or removes it if {@code value} is null. */
  public ConfigRecord createRecord(String key, @Nullable String value) {
    return new ConfigRecord(ConfigResource.BROKER, getResource(key).name(), prefix + key, value);
  }

  /** Returns the entries by shard and then key. Later records do not affect the stream. */
  public Stream<Map.Entry<String, String>> streamEntries(MetadataView image) {
    return IntStream.range(0, shardCount)
        .mapToObj(this::getShardResource)
        .map(image.configs()::get)
        .flatMap(
            configs -> configs.subMap(prefix, prefix + Character.MAX_VALUE).entrySet().stream())
        .map(entry -> Map.entry(entry.getKey().substring(prefix.length()), entry.getValue()));
  }

  private ConfigResource getResource(String key) {
    return getShardResource(Math.floorMod(hashFunction.applyAsLong(key), shardCount));
  }

  private ConfigResource getShardResource(int shardIndex) {
    return ConfigResource.ofBroker(Integer.MAX_VALUE - firstShard - shardIndex);
  }
}
