package io.towline.server.balance;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.extension.balance.BalanceStatus;
import io.towline.protocol.message.cluster.UnregisterBrokerRequest;
import io.towline.server.balance.ChangeOptions.Outcome;
import io.towline.server.client.QuorumClient;
import io.towline.server.client.RequestException;
import io.towline.server.client.Retry;
import io.towline.server.exit.CommandException;
import io.towline.server.inspect.TopologyReader;
import io.towline.server.text.Units;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** {@code towline broker}. */
@Command(
    name = "broker",
    description = "Drains and removes brokers.",
    scope = ScopeType.INHERIT,
    footer = {
      "",
      "Example:",
      "  towline broker drain 104 --config FILE",
      "  systemctl stop towline",
      "  towline broker remove 104 --config FILE"
    })
public final class BrokerCommands {
  @Command(
      name = "drain",
      description = "Moves every replica off brokers, and keeps new ones away.")
  void drainBrokers(
      @Mixin MoveOptions options,
      @Parameters(paramLabel = "ID", arity = "1..*", description = "Broker ids.")
          List<Integer> brokerIds)
      throws IOException {
    options.runCommand(
        new BalanceCommand.Drain(brokerIds),
        session -> {
          BalanceStatus status = waitUntilEmpty(session, brokerIds);
          return new Outcome(
              "Drained %s: no replica is left.".formatted(formatIds(brokerIds)), status);
        });
  }

  @Command(name = "undrain", description = "Lets drained brokers receive replicas again.")
  void undrainBrokers(
      @Mixin ChangeOptions options,
      @Parameters(paramLabel = "ID", arity = "1..*", description = "Broker ids.")
          List<Integer> brokerIds)
      throws IOException {
    options.runCommand(
        new BalanceCommand.Undrain(brokerIds),
        "Ended the drain of %s.".formatted(formatIds(brokerIds)));
  }

  @Command(
      name = "remove",
      description = {
        "Drains brokers, also dead ones, and unregisters them.",
        "Exits with 1 after the drain if one is still running."
      })
  void removeBrokers(
      @Mixin ChangeOptions options,
      @Parameters(paramLabel = "ID", arity = "1..*", description = "Broker ids.")
          List<Integer> brokerIds)
      throws IOException {
    options.runCommand(
        new BalanceCommand.Drain(brokerIds),
        session -> {
          waitUntilEmpty(session, brokerIds);
          QuorumClient quorum = session.getClient().quorum();
          requireRemovable(new TopologyReader(quorum).readImage(), brokerIds);
          for (int brokerId : brokerIds) {
            Retry.runUntilSuccess(
                BalanceSession.ELECTION_TIMEOUT, () -> unregisterBroker(quorum, brokerId));
          }
          // A later broker with one of these ids is not drained.
          session.getClient().sendCommand(new BalanceCommand.Undrain(brokerIds));
          return new Outcome(
              "Removed %s.".formatted(formatIds(brokerIds)), session.getClient().getStatus());
        });
  }

  private static BalanceStatus waitUntilEmpty(BalanceSession session, List<Integer> brokerIds)
      throws IOException {
    BalanceStatus status = session.waitForMoves(current -> countReplicas(current, brokerIds) == 0);
    requireNoReplicas(countReplicas(status, brokerIds), brokerIds);
    return status;
  }

  private static int countReplicas(BalanceStatus status, List<Integer> brokerIds) {
    return status.brokers().stream()
        .filter(broker -> brokerIds.contains(broker.id()))
        .mapToInt(broker -> broker.usage().replicaCount())
        .sum();
  }

  private static void requireNoReplicas(int replicaCount, List<Integer> brokerIds) {
    if (replicaCount > 0) {
      throw new CommandException(
          "The drain of %s has ended with %s left, after a cancellation or a manual assignment. Run the command again."
              .formatted(formatIds(brokerIds), Units.formatCount(replicaCount, "replica")));
    }
  }

  private static void requireRemovable(MetadataImage image, List<Integer> brokerIds) {
    requireNoReplicas(
        brokerIds.stream().mapToInt(id -> image.getPartitionsOfBroker(id).size()).sum(), brokerIds);
    List<Integer> runningIds =
        image.getBrokers().stream()
            .filter(broker -> !broker.isFenced())
            .map(Broker::id)
            .filter(brokerIds::contains)
            .toList();
    if (!runningIds.isEmpty()) {
      throw new CommandException(
          "The drain is complete, but a running broker cannot be unregistered. Stop %s, and run the command again."
              .formatted(formatIds(runningIds)));
    }
  }

  private static ErrorCode unregisterBroker(QuorumClient quorum, int brokerId) throws IOException {
    var response =
        quorum
            .getClient()
            .send(
                quorum.describeQuorum().leader().address(), new UnregisterBrokerRequest(brokerId));
    ErrorCode error = ErrorCode.forCode(response.errorCode());
    if (error == ErrorCode.INVALID_REQUEST) {
      throw new CommandException(String.valueOf(response.errorMessage()));
    }
    // An attempt whose response was lost may have succeeded.
    if (error != ErrorCode.BROKER_ID_NOT_REGISTERED) {
      RequestException.requireSuccess(
          "UnregisterBroker for broker " + brokerId, response.errorCode());
    }
    return error;
  }

  private static String formatIds(List<Integer> brokerIds) {
    return brokerIds.stream()
        .map(String::valueOf)
        .collect(Collectors.joining(", ", brokerIds.size() == 1 ? "broker " : "brokers ", ""));
  }
}
