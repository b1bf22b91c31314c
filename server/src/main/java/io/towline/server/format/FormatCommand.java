package io.towline.server.format;

import io.towline.config.ConfigException;
import io.towline.config.ConfigFile;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.server.format.FormatOptions.InitialVoter;
import io.towline.server.format.FormatOptions.QuorumKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code towline format}, with the flags of stock's {@code kafka-storage format}. */
@Command(
    name = "format",
    description = {
      "Prepares a new node's directories.",
      "Every node of a cluster needs the same cluster id."
    },
    footer = {
      "",
      "Example:",
      "  CLUSTER_ID=$(towline random-uuid)    # once for the whole cluster",
      "  towline format --config controller.properties --cluster-id $CLUSTER_ID"
    })
public final class FormatCommand implements Callable<Integer> {
  /** The flags that select a dynamic quorum. */
  static final class QuorumFlags {
    @Option(
        names = {"-s", "--standalone"},
        description = "Start a dynamic quorum with this node as its only voter.")
    boolean isStandalone;

    @Option(
        names = {"-N", "--no-initial-controllers"},
        description = "Join a dynamic quorum that other nodes start.")
    boolean joinsLater;

    @Option(
        names = {"-I", "--initial-controllers"},
        split = ",",
        paramLabel = "ID@HOST:PORT:DIRECTORY_ID",
        description = "Start a dynamic quorum with these voters. Use the same list on each.")
    List<String> initialVoters = new ArrayList<>();

    QuorumKind getKind() {
      if (isStandalone) {
        return QuorumKind.STANDALONE;
      }
      if (joinsLater) {
        return QuorumKind.NO_INITIAL_CONTROLLERS;
      }
      return initialVoters.isEmpty() ? QuorumKind.STATIC : QuorumKind.INITIAL_CONTROLLERS;
    }
  }

  @Option(
      names = {"-c", "--config"},
      required = true,
      paramLabel = "FILE",
      description = "The node's properties file.")
  private Path configFile;

  @Option(
      names = {"-t", "--cluster-id"},
      required = true,
      paramLabel = "ID",
      description = "The cluster's id.")
  private String clusterId;

  @Option(
      names = {"-g", "--ignore-formatted"},
      description = "Skip directories that are already formatted for this node.")
  private boolean skipsFormatted;

  @Option(
      names = {"-r", "--release-version"},
      paramLabel = "VERSION",
      description = "The initial metadata.version, such as 3.9 or 4.0-IV3. Default: the latest.")
  private @Nullable String releaseVersion;

  @Option(
      names = {"-f", "--feature"},
      paramLabel = "NAME=LEVEL",
      description = "The initial level of a feature.")
  private Map<String, Short> featureLevels = new HashMap<>();

  @Option(
      names = {"-S", "--add-scram"},
      paramLabel = "CREDENTIAL",
      description = "An initial user, as 'SCRAM-SHA-256=[name=NAME,password=PASSWORD]'.")
  private List<String> scramArguments = new ArrayList<>();

  @ArgGroup private QuorumFlags quorumFlags = new QuorumFlags();

  @Override
  public Integer call() throws IOException {
    if (!clusterId.matches("[!-~]+")) {
      throw new ConfigException(
          "--cluster-id='%s': expected an id without spaces, such as the output of towline random-uuid"
              .formatted(clusterId));
    }
    MetadataVersion version =
        releaseVersion == null
            ? MetadataVersion.LATEST
            : parseArgument("--release-version", releaseVersion, MetadataVersion::parse);
    var options =
        new FormatOptions(
            clusterId,
            version,
            featureLevels,
            scramArguments.stream().map(ScramArgument::parse).toList(),
            quorumFlags.getKind(),
            quorumFlags.initialVoters.stream()
                .map(text -> parseArgument("--initial-controllers", text, InitialVoter::parse))
                .toList(),
            skipsFormatted);
    List<Path> formatted = new NodeFormatter(ConfigFile.load(configFile)).format(options);
    formatted.forEach(directory ->
        System.out.printf(
            "Formatted %s for cluster %s at metadata.version %s.%n",
            directory, clusterId, version));
    if (formatted.isEmpty()) {
      System.out.println("Every directory is already formatted.");
    }
    return 0;
  }

  private static <T> T parseArgument(String optionName, String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new ConfigException("%s=%s: %s".formatted(optionName, text, e.getMessage()));
    }
  }
}
