package io.towline.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.config.Setting;
import io.towline.server.setup.SettingCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/**
 * Keeps docs/reference/configuration.md equal to the setting definitions. With -DupdateDocs it
 * rewrites the tables.
 */
class ConfigurationReferenceTest {
  private static final String MARKER =
      "<!-- Generated from the Setting definitions; see CONTRIBUTING.md. -->\n";

  @Test
  void listsEverySetting() throws IOException {
    Path page =
        Path.of(System.getProperty("towline.root"), "docs", "reference", "configuration.md");
    String text = Files.readString(page);
    String expected = text.substring(0, text.indexOf(MARKER)) + MARKER + formatTables();
    if (System.getProperty("updateDocs") != null) {
      Files.writeString(page, expected);
    }
    assertThat(Files.readString(page).equals(expected))
        .as(
            "%s is current. Update it with: ./build -Dquick -pl server -am test -Dtest=ConfigurationReferenceTest -DupdateDocs",
            page)
        .isTrue();
  }

  @Test
  void definesEachKeyOnce() {
    assertThat(SettingCatalog.getSettings().stream().distinct().map(Setting::name))
        .doesNotHaveDuplicates();
  }

  private static String formatTables() {
    var tables = new StringBuilder();
    SettingCatalog.getSections()
        .forEach((title, settings) -> {
          tables.append("\n## %s\n\n| Key | Default | Meaning |\n|---|---|---|\n".formatted(title));
          for (Setting<?> setting : settings) {
            String defaultText =
                setting.defaultText() == null || setting.defaultText().isEmpty()
                    ? ""
                    : "`" + setting.defaultText() + "`";
            tables.append(
                "| `%s` | %s | %s |\n"
                    .formatted(
                        setting.name(), defaultText, setting.description().replace("|", "\\|")));
          }
        });
    return tables.toString();
  }
}
