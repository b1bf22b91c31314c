package io.towline.plugins;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.config.ConfigProviders;
import io.towline.config.Setting;
import io.towline.config.plugin.PluginExecutor;
import java.util.HashMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.config.ConfigData;
import org.apache.kafka.common.config.provider.ConfigProvider;
import org.jspecify.annotations.Nullable;

/** Resolves a reference with an operator's {@link ConfigProvider}. */
public final class ProviderAdapter implements ConfigProviders.Adapter {
  @Override
  public @Nullable String findValue(
      Config config, Setting<String> classSetting, String path, String name) {
    String parameterPrefix = classSetting.name().replaceFirst("class$", "param.");
    var parameters = new HashMap<String, Object>();
    config
        .values()
        .forEach((key, value) -> {
          if (key.startsWith(parameterPrefix)) {
            parameters.put(key.substring(parameterPrefix.length()), value);
          }
        });
    try (var executor = new PluginExecutor("config-provider", 1, config)) {
      return executor
          .submit(() -> {
            try (ConfigProvider provider =
                PluginClasses.createInstance(config, classSetting, ConfigProvider.class)) {
              provider.configure(parameters);
              ConfigData data = provider.get(path, Set.of(name));
              return Optional.ofNullable(data.data()).map(values -> values.get(name));
            }
          })
          .join()
          .orElse(null);
    } catch (CompletionException e) {
      throw e.getCause() instanceof ConfigException cause
          ? cause
          : config.createError(classSetting, PluginExecutor.describeFailure(e));
    }
  }
}
