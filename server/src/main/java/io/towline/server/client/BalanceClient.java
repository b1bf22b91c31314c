package io.towline.server.client;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.log.TopologyRecords;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.extension.balance.BalancePlan;
import io.towline.protocol.extension.balance.BalanceRequests;
import io.towline.protocol.extension.balance.BalanceRequests.Query;
import io.towline.protocol.extension.balance.BalanceStatus;
import io.towline.protocol.extension.balance.Hotspots;
import io.towline.protocol.extension.balance.TopologyReport;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Controls the balancer of the active controller. Each call follows elections for up to {@code
 * timeout}, and then throws {@link RequestException}. Commands need ALTER on the cluster, and
 * reports DESCRIBE.
 */
public record BalanceClient(QuorumClient quorum, Duration timeout) {
  /** A final answer, such as an invalid command or a missing permission. */
  public static final class RefusalException extends IOException {
    private final ErrorCode error;

    RefusalException(ErrorCode error, String message) {
      super(message);
      this.error = error;
    }

    /** Returns UNSUPPORTED_VERSION if the active controller is stock or older than 0.4.0. */
    public ErrorCode getError() {
      return error;
    }
  }

  /** Also makes a controller whose balancer is off measure the load for ten minutes. */
  public BalanceStatus getStatus() throws IOException {
    return sendQuery(new Query.Status(), BalanceStatus.class);
  }

  public Hotspots getHotspots() throws IOException {
    return sendQuery(new Query.Busiest(), Hotspots.class);
  }

  /** Returns the nodes, partitions and minimum ISRs, without the need for CLUSTER_ACTION. */
  public MetadataImage getTopology() throws IOException {
    try {
      return TopologyRecords.decodeImage(sendQuery(new Query.Topology(), TopologyReport.class));
    } catch (RefusalException e) {
      if (e.getError() == ErrorCode.UNSUPPORTED_VERSION) {
        throw new DenialException(
            "The active controller is stock or Towline 0.4.0 or older, so this command needs CLUSTER_ACTION on the cluster");
      }
      throw e.getError().isDenial() ? new DenialException(String.valueOf(e.getMessage())) : e;
    }
  }

  /**
   * Returns what {@code command} would do, or throws what {@link #sendCommand} would. Repeat it
   * until {@link BalancePlan#isLoadComplete} holds.
   */
  public BalancePlan computePlan(BalanceCommand command) throws IOException {
    return sendQuery(new Query.DryRun(command), BalancePlan.class);
  }

  /** Returns once the command is stored. The next status is not idle until its work is done. */
  public void sendCommand(BalanceCommand command) throws IOException {
    Retry.runUntilSuccess(
        timeout,
        () -> {
          var result = send(BalanceRequests.encodeCommand(command)).responses().getFirst();
          checkResult(result.errorCode(), result.errorMessage());
          return result;
        });
  }

  private <T extends Record> T sendQuery(Query query, Class<T> type) throws IOException {
    return Retry.runUntilSuccess(
        timeout,
        () -> {
          var result = send(BalanceRequests.encodeQuery(query)).results().getFirst();
          checkResult(result.errorCode(), result.errorMessage());
          return BalanceRequests.decodeReport(result, type);
        });
  }

  private <R extends Response> R send(Request<R> request) throws IOException {
    return quorum.getClient().send(quorum.findLeader().address(), request);
  }

  private static void checkResult(short errorCode, @Nullable String message) throws IOException {
    ErrorCode error = ErrorCode.forCode(errorCode);
    String text = Objects.requireNonNullElse(message, error.toString());
    switch (error) {
      case NONE -> {}
      case NOT_CONTROLLER, REQUEST_TIMED_OUT -> throw new RequestException(text);
      // Only a controller without a balancer finds a well-formed request invalid.
      case INVALID_REQUEST ->
          throw new RefusalException(
              ErrorCode.UNSUPPORTED_VERSION,
              "The active controller has no balancer, which needs Towline 0.4.0 or later. It answered: "
                  + text);
      default -> throw new RefusalException(error, text);
    }
  }
}
