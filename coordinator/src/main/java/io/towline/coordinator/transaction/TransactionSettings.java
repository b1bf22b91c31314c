package io.towline.coordinator.transaction;

import io.towline.config.Setting;

/** The broker keys of the transaction coordinator. */
public final class TransactionSettings {
  public static final Setting<Integer> MAX_TIMEOUT_MS =
      Setting.defineInt(
          "transaction.max.timeout.ms",
          900_000,
          1,
          "The longest transaction timeout that a producer may ask for.");
  public static final Setting<Integer> ID_EXPIRATION_MS =
      Setting.defineInt(
          "transactional.id.expiration.ms",
          7 * 24 * 3_600_000,
          1,
          "How long a transactional id stays after its last transaction.");
  public static final Setting<Long> MEMORY_BYTES =
      Setting.defineLong(
          "towline.transaction.memory.bytes",
          null,
          1,
          "The estimated memory of a broker's transactional ids at which new ids are refused. Existing ids may add partitions up to twice this. A broker that leads a third of the partitions that it stores admits three quarters of this, and growth up to this. Default: 1/40 of the heap.");
  public static final Setting<Integer> TOPIC_PARTITION_COUNT =
      Setting.defineInt(
          "transaction.state.log.num.partitions",
          50,
          1,
          "The partitions with which __transaction_state is created.");
  public static final Setting<Integer> TOPIC_REPLICATION_FACTOR =
      new Setting<>(
          "transaction.state.log.replication.factor",
          Setting.Type.SHORT,
          null,
          text -> (int) Setting.parseLong(text, 1, Short.MAX_VALUE),
          "The replicas with which __transaction_state is created. Default: one for each registered broker up to 3, and replicas are added as brokers join.");
  public static final Setting<Integer> TOPIC_MIN_ISR =
      Setting.defineInt(
          "transaction.state.log.min.isr",
          2,
          1,
          "The min.insync.replicas with which __transaction_state is created. With fewer than 3 replicas, the default is the cluster's.");
  public static final Setting<Integer> TOPIC_SEGMENT_BYTES =
      Setting.defineInt(
              "transaction.state.log.segment.bytes",
              100 << 20,
              1,
              "The segment size with which __transaction_state is created. A value below 1 MiB counts as 1 MiB.")
          .map(sizeBytes -> Math.max(sizeBytes, 1 << 20));

  private TransactionSettings() {}
}
