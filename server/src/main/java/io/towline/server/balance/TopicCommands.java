package io.towline.server.balance;

import io.towline.metadata.Topic;
import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.extension.balance.BalanceStatus;
import io.towline.server.balance.ChangeOptions.Outcome;
import io.towline.server.exit.CommandException;
import io.towline.server.inspect.TopologyReader;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** {@code towline topic}. */
@Command(
    name = "topic",
    description = "Changes a topic's replication factor.",
    scope = ScopeType.INHERIT,
    footer = {"", "Example:", "  towline topic set-replication-factor orders 3 --config FILE"})
public final class TopicCommands {
  @Command(
      name = "set-replication-factor",
      description = "Adds or removes replicas until each partition has FACTOR.")
  void setReplicationFactor(
      @Mixin MoveOptions options,
      @Parameters(paramLabel = "TOPIC", description = "The topic's name.") String topicName,
      @Parameters(paramLabel = "FACTOR", description = "The number of replicas.") int factor)
      throws IOException {
    options.runCommand(
        new BalanceCommand.SetReplicationFactor(topicName, factor),
        session -> {
          BalanceStatus status =
              session.waitForMoves(current -> !current.replicationFactors().containsKey(topicName));
          Topic topic =
              new TopologyReader(session.getClient().quorum()).readImage().getTopic(topicName);
          if (topic == null
              || topic
                  .partitions()
                  .streamValues()
                  .anyMatch(partition ->
                      partition.replicas().length - partition.removingReplicas().length
                          != factor)) {
            throw new CommandException(
                "The change ended before each partition of %s had replication factor %d. It was cancelled or replaced, or the topic was deleted."
                    .formatted(topicName, factor));
          }
          return new Outcome(
              "Each partition of %s has replication factor %d.".formatted(topicName, factor),
              status);
        });
  }
}
