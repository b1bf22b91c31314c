package io.towline.server.setup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.config.Config;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingCatalogTest {
  @ParameterizedTest
  @CsvSource({
    "towline.witnes.dir",
    "Towline.witness.dir",
    "towlin.witness.dir",
    "towline.witness.directory",
    "towline_witness_dir"
  })
  void suggestsTheKeyForAMisspelledOne(String key) {
    assertThatThrownBy(() -> validateSetting(key, "/w"))
        .hasMessage(
            "node.properties: " + key + "=/w: unknown key. Did you mean towline.witness.dir?");
  }

  @Test
  void listsStockTuningKeysAsIgnored() {
    assertThat(validateSetting("num.io.threads", "8")).containsExactly("num.io.threads");
    assertThat(validateSetting("num.network.threads", "8")).containsExactly("num.network.threads");
    assertThat(validateSetting("listener.name.controller.ssl.keystore.location", "/k")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"towline.quorum.commit.scheduling, real_time", "towline.quorum.fan.out.slice.ms, 0"})
  void listsRemovedKeysAsIgnored(String key, String value) {
    assertThat(validateSetting(key, value)).containsExactly(key);
  }

  @Test
  void refusesASecurityPluginInsteadOfListingItAsIgnored() {
    assertThatThrownBy(() -> validateSetting("ssl.engine.factory.class", "com.example.Factory"))
        .hasMessageContaining("Towline cannot load plug-ins for TLS");
  }

  @Test
  void refusesABadValueOfAKeyThatTheRoleDoesNotRead() {
    assertThatThrownBy(() -> validateSetting("num.partitions", "3 # three"))
        .hasMessageStartingWith("node.properties: num.partitions=3 # three: expected an integer");
  }

  private static List<String> validateSetting(String key, String value) {
    return SettingCatalog.validate(new Config("node.properties", Map.of(key, value)));
  }
}
