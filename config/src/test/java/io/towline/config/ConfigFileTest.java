package io.towline.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigFileTest {
  private static final String CLEAN_TEXT =
      "# Node one\nnode.id=1\nprocess.roles=broker,controller\n";
  private static final String FILE_PROVIDER =
      "config.providers=file\nconfig.providers.file.class=org.apache.kafka.common.config.provider.FileConfigProvider\n";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Node one\r\nnode.id=1\r\nprocess.roles=broker,controller\r\n",
        "\ufeff# Node one\nnode.id=1\nprocess.roles=broker,controller",
        "\ufeffnode.id=1\nprocess.roles=broker,controller\n",
        "  node.id = 1 \t\n\n\tprocess.roles :broker,controller  \n"
      })
  void readsCommonVariantsLikeTheCleanFile(String text) throws IOException {
    assertThat(load(text).values()).isEqualTo(load(CLEAN_TEXT).values()).hasSize(2);
  }

  @Test
  void readsAnOlderKeyNameUnlessTheCurrentOneIsSet() throws IOException {
    assertThat(load("broker.id=4\ndelegation.token.master.key=old").values())
        .isEqualTo(Map.of("node.id", "4", "delegation.token.secret.key", "old"));
    assertThat(load("delegation.token.master.key=old\ndelegation.token.secret.key=new").values())
        .containsEntry("delegation.token.secret.key", "new");
  }

  @Test
  void showsNoValueWhenPrinted() throws IOException {
    assertThat(load("ssl.key.password=secret").toString()).doesNotContain("secret");
  }

  @Test
  void namesTheEncodingOfAUtf16File() {
    assertThatThrownBy(() -> load(CLEAN_TEXT, StandardCharsets.UTF_16))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("UTF-16");
  }

  @Test
  void namesTheFileKeyAndValueOfABadSetting() throws IOException {
    Config config = load("node.id=one\n");
    assertThatThrownBy(() -> config.get(NodeSettings.NODE_ID))
        .hasMessage(directory.resolve("node.properties") + ": node.id=one: expected an integer");
  }

  @Test
  void hidesPasswordsInErrors() throws IOException {
    var setting = Setting.definePassword("secret", "");
    assertThat(load("secret=hunter2\n").createError(setting, "too short"))
        .hasMessageEndingWith("secret=[hidden]: too short");
  }

  @Test
  void prefersPrefixedKeys() throws IOException {
    Config config = load("node.id=1\nlistener.name.a.node.id=2\n");
    assertThat(config.withPrefix("listener.name.a.").get(NodeSettings.NODE_ID)).isEqualTo(2);
    assertThat(config.withPrefix("listener.name.b.").get(NodeSettings.NODE_ID)).isEqualTo(1);
  }

  @Test
  void resolvesFileAndDirectoryReferences() throws IOException {
    Path secrets = Files.writeString(directory.resolve("secrets"), "password=a$1\n");
    Config config =
        load(
            FILE_PROVIDER.replace("=file\n", "=file,dir\n")
                + "config.providers.dir.class=org.apache.kafka.common.config.provider.DirectoryConfigProvider\n"
                + "first=<${file:%s:password}>\nsecond=${dir:%s:secrets}\nthird=${other:x}\n"
                    .formatted(secrets, directory));
    assertThat(config.values())
        .containsEntry("first", "<a$1>")
        .containsEntry("second", "password=a$1\n")
        .containsEntry("third", "${other:x}");
  }

  @Test
  void resolvesReferencesProvidersAndAliasesOfOverrides() throws IOException {
    Path secrets = Files.writeString(directory.resolve("secrets"), "password=real\n");
    String reference = "${file:%s:password}".formatted(secrets);
    Path file =
        Files.writeString(
            directory.resolve("node.properties"),
            FILE_PROVIDER
                + "config.providers=\nnode.id=1\nreplaced=${file:absent:key}\nfirst="
                + reference);

    Config config =
        ConfigFile.load(
            file,
            Map.of(
                "config.providers",
                "file",
                "broker.id",
                "2",
                "replaced",
                "plain",
                "second",
                reference));

    assertThat(config.values())
        .containsEntry("node.id", "2")
        .containsEntry("replaced", "plain")
        .containsEntry("first", "real")
        .containsEntry("second", "real");
  }

  @Test
  void readsAProviderFileAsUtf8AndKeepsTrailingSpaces() throws IOException {
    Path secrets =
        Files.writeString(
            directory.resolve("secrets"), "\ufeffadmin=p\u00e4ss \nj\u00f6rg=other\n");
    String text = FILE_PROVIDER + "key=<${file:%s:admin}>\n".formatted(secrets);

    assertThat(load(text).values()).containsEntry("key", "<p\u00e4ss >");

    Files.writeString(secrets, "admin=p\u00e4ss\n", StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> load(text)).hasMessageContaining("is not valid UTF-8");
  }

  @Test
  void readsADeviceForTheFileButNotForADynamicValue() throws IOException {
    Config config =
        load(
            "config.providers=dir\nconfig.providers.dir.class=org.apache.kafka.common.config.provider.DirectoryConfigProvider\nkey=<${dir:/dev:null}>");

    assertThat(config.values()).containsEntry("key", "<>");
    assertThatThrownBy(() -> ConfigProviders.resolveDynamicValue(config, "key", "${dir:/dev:null}"))
        .hasMessageContaining("regular files");
  }

  @Test
  void refusesUnresolvedAndDisallowedReferences() throws IOException {
    Path secrets = Files.writeString(directory.resolve("secrets"), "password=a\n");
    assertThatThrownBy(() -> load(FILE_PROVIDER + "key=${file:%s:other}\n".formatted(secrets)))
        .hasMessageContaining("has no value for other");
    assertThatThrownBy(() ->
            load(
                FILE_PROVIDER
                    + "config.providers.file.param.allowed.paths=/etc/kafka\nkey=${file:%s:password}\n"
                        .formatted(secrets)))
        .hasMessageContaining("is outside these paths");
    assertThatThrownBy(() ->
            load("config.providers=v\nconfig.providers.v.class=com.example.Vault\nkey=${v:a:b}\n"))
        .hasMessageContainingAll("${v:a:b}", "lib/plugin-runtime");
  }

  private Config load(String text) throws IOException {
    return load(text, StandardCharsets.UTF_8);
  }

  private Config load(String text, Charset charset) throws IOException {
    return ConfigFile.load(Files.writeString(directory.resolve("node.properties"), text, charset));
  }
}
