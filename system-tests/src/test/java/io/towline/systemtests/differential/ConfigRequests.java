package io.towline.systemtests.differential;

import io.towline.metadata.ConfigResource;
import io.towline.metadata.config.ConfigKey;
import io.towline.metadata.config.ConfigKeys;
import io.towline.protocol.message.admin.AlterConfigsRequest;
import io.towline.protocol.message.admin.AlterConfigsRequest.Entry;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import java.util.List;
import java.util.stream.IntStream;

/** Generates config requests, with values near every boundary of every key. */
final class ConfigRequests {
  private static final List<String> NUMBERS =
      List.of(
          "-131073",
          "-3",
          "-2",
          "-1",
          "0",
          "1",
          "2",
          "3",
          "4",
          "9",
          "10",
          "17",
          "18",
          "22",
          "23",
          "99",
          "100",
          "999",
          "4000",
          "5000",
          "15000",
          "15001",
          "45000",
          "60000",
          "60001",
          "1048575",
          "1048576",
          "3600001",
          "2147483639",
          "2147483640",
          "2147483648",
          "9223372036854775807",
          "0.5",
          "1.5",
          "",
          "many");
  private static final List<String> WORDS =
      List.of(
          "",
          "true",
          "false",
          "delete",
          "compact",
          "compact,delete",
          "delete,",
          "*",
          "0:101,1:102",
          "0:",
          "zstd",
          "producer",
          "LogAppendTime",
          "earliest",
          "by_duration:PT1H",
          "by_duration:1",
          "read_committed",
          "sticky",
          "__dead",
          "client_id=a.*",
          "client_id=(",
          "host=a",
          "zone,zone");

  private ConfigRequests() {}

  static Call alterIncrementally(RequestChoices choices) {
    return choices.callAsClient(
        new IncrementalAlterConfigsRequest(
            choices.generateList(() -> {
              ConfigResource resource = pickResource(choices);
              return new IncrementalAlterConfigsRequest.Resource(
                  resource.type(),
                  resource.name(),
                  choices.generateList(() -> {
                    Entry entry = pickEntry(choices, resource.type());
                    return new IncrementalAlterConfigsRequest.Operation(
                        entry.name(),
                        // Stock takes SET with a null value for DELETE: a documented difference.
                        entry.value() == null
                            ? choices.pickCode(1, 1)
                            : choices.pickCode(0, 0, 0, 0, 0, 0, 1, 1, 2, 3),
                        entry.value());
                  }));
            }),
            choices.isOneIn(10)));
  }

  static Call replace(RequestChoices choices) {
    return choices.callAsClient(
        new AlterConfigsRequest(
            choices.generateList(() -> {
              ConfigResource resource = pickResource(choices);
              return new AlterConfigsRequest.Resource(
                  resource.type(),
                  resource.name(),
                  choices.generateList(() -> pickEntry(choices, resource.type())));
            }),
            choices.isOneIn(10)));
  }

  /** Validates one key and value for each of many resources, which need not exist. */
  static Call validateManyValues(RequestChoices choices) {
    return choices.callDirectly(
        new AlterConfigsRequest(
            IntStream.range(0, 50)
                .mapToObj(index -> {
                  byte type =
                      choices.pick(
                          ConfigResource.TOPIC,
                          ConfigResource.TOPIC,
                          ConfigResource.GROUP,
                          ConfigResource.GROUP,
                          ConfigResource.CLIENT_METRICS);
                  return new AlterConfigsRequest.Resource(
                      type, "resource" + index, List.of(pickAnyEntry(choices, type)));
                })
                .toList(),
            true));
  }

  /** Describes any resource but a node, whose keys differ between the implementations. */
  static Call describe(RequestChoices choices) {
    ConfigResource resource = pickResource(choices);
    ConfigResource described =
        ConfigKeys.findForType(resource.type()) == null
            ? new ConfigResource(ConfigResource.BROKER, choices.pick("", "101", "one"))
            : resource;
    return choices.callDirectly(
        new DescribeConfigsRequest(
            List.of(new DescribeConfigsRequest.Resource(described.type(), described.name(), null)),
            false,
            false));
  }

  static Entry pickEntry(RequestChoices choices, byte resourceType) {
    var minIsr = new Entry("min.insync.replicas", choices.pick("1", "2", "3"));
    var unclean =
        new Entry("unclean.leader.election.enable", choices.pick("true", "false", "false"));
    // Stock stores any value for a broker key, and Towline parses it: a documented difference.
    if (ConfigKeys.findForType(resourceType) == null) {
      return choices.pick(
          minIsr,
          unclean,
          new Entry("log.retention.ms", choices.pick("5000", null)),
          new Entry("log.cleanup.policy", choices.pick("compact", "delete")),
          new Entry("cordoned.log.dirs", choices.pick("", "/a", "/a,/b")),
          new Entry("leader.replication.throttled.rate", "1000"));
    }
    if (resourceType == ConfigResource.TOPIC && !choices.isOneIn(3)) {
      return choices.pick(
          minIsr,
          minIsr,
          unclean,
          new Entry("cleanup.policy", choices.pick("compact", "delete")),
          new Entry("retention.ms", choices.pick("1000", null)));
    }
    return choices.pickMostly(pickAnyEntry(choices, resourceType), new Entry("unknown.key", "1"));
  }

  private static Entry pickAnyEntry(RequestChoices choices, byte resourceType) {
    ConfigKey<?> key = choices.pickFrom(ConfigKeys.findForType(resourceType).list());
    return new Entry(
        key.name(),
        switch (key.setting().type()) {
          case BOOLEAN -> choices.pick("true", "false", "yes");
          case INT, LONG, DOUBLE -> choices.pickFrom(NUMBERS);
          default -> choices.pickFrom(WORDS);
        });
  }

  private static ConfigResource pickResource(RequestChoices choices) {
    return switch (choices.random.nextInt(10)) {
      case 0 -> ConfigResource.CLUSTER_DEFAULT;
      case 1 ->
          new ConfigResource(
              ConfigResource.BROKER, choices.pick("1", "101", "102", "999", "-1", "one"));
      case 2 -> new ConfigResource(ConfigResource.GROUP, choices.pickMostly("billing", ""));
      case 3 ->
          choices.pickMostly(
              new ConfigResource(
                  ConfigResource.CLIENT_METRICS, choices.pickMostly("producers", "")),
              new ConfigResource((byte) 3, "unknown"));
      default -> ConfigResource.ofTopic(choices.pickTopicName());
    };
  }
}
