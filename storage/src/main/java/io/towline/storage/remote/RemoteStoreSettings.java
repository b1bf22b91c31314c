package io.towline.storage.remote;

import io.towline.config.Setting;

/** The settings of a {@link RemoteStore}. */
public final class RemoteStoreSettings {
  private static final int DEFAULT_COPIER_COUNT = 10;

  public static final Setting<String> CLASS_NAME =
      Setting.defineString(
          "remote.log.storage.manager.class.name",
          null,
          "The RemoteStorageManager: io.towline.plugins.store.S3Store, io.towline.plugins.store.DirectoryStore, or an operator's class.");
  public static final Setting<String> CLASS_PATH =
      Setting.defineString(
          "remote.log.storage.manager.class.path",
          "",
          "The JAR files of that class, unless they are in CLASSPATH.");
  public static final Setting<String> CONFIG_PREFIX =
      Setting.defineString(
          "remote.log.storage.manager.impl.prefix",
          "rsm.config.",
          "That class gets the keys with this prefix, without it.");
  public static final Setting<Integer> READER_THREAD_COUNT =
      Setting.defineInt(
          "remote.log.reader.threads",
          32,
          1,
          "The number of concurrent reads from the remote store.");
  public static final Setting<Integer> COPIER_THREAD_COUNT =
      Setting.defineInt(
              "remote.log.manager.copier.thread.pool.size",
              DEFAULT_COPIER_COUNT,
              -1,
              "The number of partitions that upload or delete remote segments at once. Below 1, the default applies.")
          .map(count -> count > 0 ? count : DEFAULT_COPIER_COUNT);
  public static final Setting<Integer> READ_TIMEOUT_MS =
      Setting.defineInt(
          "towline.remote.log.read.timeout.ms",
          20_000,
          1,
          "A read from the remote store fails after this time.");
  public static final Setting<Integer> COPY_TIMEOUT_MS =
      Setting.defineInt(
          "towline.remote.log.copy.timeout.ms",
          600_000,
          1,
          "The upload or deletion of a segment fails after this time. An unfinished upload is deleted after four times as long.");

  private RemoteStoreSettings() {}
}
