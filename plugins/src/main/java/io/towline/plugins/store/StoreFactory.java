package io.towline.plugins.store;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.PluginRuntime;
import io.towline.config.plugin.PluginExecutor;
import io.towline.storage.remote.RemoteStore;
import io.towline.storage.remote.RemoteStoreSettings;
import java.util.HashMap;
import org.apache.kafka.server.log.remote.storage.RemoteStorageManager;

/** Starts the {@link RemoteStorageManager} that a broker's configuration names. */
public final class StoreFactory implements RemoteStore.Factory {
  @Override
  public RemoteStore createStore(Config config) {
    String className =
        config
            .find(RemoteStoreSettings.CLASS_NAME)
            .orElseThrow(() ->
                config.createError(
                    RemoteStoreSettings.CLASS_NAME,
                    "remote.log.storage.system.enable=true needs a store. See docs/operations/tiered-storage.md"));
    String prefix = config.get(RemoteStoreSettings.CONFIG_PREFIX);
    var properties = new HashMap<String, Object>();
    config
        .values()
        .forEach((key, value) -> {
          if (key.startsWith(prefix)) {
            properties.put(key.substring(prefix.length()), value);
          }
        });
    properties.put("broker.id", config.get(NodeSettings.NODE_ID));
    properties.put("node.id", config.get(NodeSettings.NODE_ID));
    ClassLoader loader =
        PluginRuntime.createChildLoader(config.get(RemoteStoreSettings.CLASS_PATH));
    var readers =
        new PluginExecutor(
            "remote-read",
            config.get(RemoteStoreSettings.READER_THREAD_COUNT),
            config.get(RemoteStoreSettings.READ_TIMEOUT_MS));
    var writers =
        new PluginExecutor(
            "remote-write",
            config.get(RemoteStoreSettings.COPIER_THREAD_COUNT),
            config.get(RemoteStoreSettings.COPY_TIMEOUT_MS));
    RemoteStorageManager manager =
        writers.start(
            config,
            RemoteStoreSettings.CLASS_NAME,
            () -> {
              Thread.currentThread().setContextClassLoader(loader);
              RemoteStorageManager created =
                  Class.forName(className, true, loader)
                      .asSubclass(RemoteStorageManager.class)
                      .getDeclaredConstructor()
                      .newInstance();
              created.configure(properties);
              return created;
            });
    return new ManagerAdapter(manager, loader, readers, writers);
  }
}
