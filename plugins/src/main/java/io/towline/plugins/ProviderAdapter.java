package io.towline.plugins;

import static java.util.Objects.requireNonNullElse;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.ConfigProviders;
import io.towline.config.ProviderException;
import io.towline.config.Setting;
import io.towline.config.plugin.PluginExecutor;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.config.provider.ConfigProvider;

/** Resolves references with an operator's {@link ConfigProvider}. */
public final class ProviderAdapter implements ConfigProviders.Adapter {
  @Override
  public ConfigProviders.Plugin openPlugin(Config config, Setting<String> classSetting) {
    String parameterPrefix = classSetting.name().replaceFirst("class$", "param.");
    var parameters = new HashMap<String, Object>();
    config
        .values()
        .forEach((key, value) -> {
          if (key.startsWith(parameterPrefix)) {
            parameters.put(key.substring(parameterPrefix.length()), value);
          }
        });
    var executor = new PluginExecutor("config-provider", 1, config);
    ConfigProvider provider;
    try {
      provider =
          waitForResult(
              config,
              classSetting,
              executor.submit(
                  () -> PluginClasses.createInstance(config, classSetting, ConfigProvider.class)));
    } catch (ConfigException e) {
      executor.close();
      throw e;
    }
    return new ConfigProviders.Plugin() {
      private boolean isConfigured;

      @Override
      public Map<String, String> readValues(String path, Set<String> names) {
        if (!isConfigured) {
          isConfigured =
              waitForResult(
                  config,
                  classSetting,
                  executor.submit(() -> {
                    provider.configure(parameters);
                    return true;
                  }));
        }
        return waitForResult(
            config,
            classSetting,
            executor.submit(() ->
                new HashMap<>(requireNonNullElse(provider.get(path, names).data(), Map.of()))));
      }

      @Override
      public void close() {
        executor.closeAfter(provider);
      }
    };
  }

  private static <T> T waitForResult(
      Config config, Setting<String> classSetting, CompletableFuture<T> result) {
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof ConfigException cause
          ? cause
          : new ProviderException(config, classSetting, PluginExecutor.describeFailure(e));
    }
  }
}
