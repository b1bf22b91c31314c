package io.towline.protocol.extension.balance;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.protocol.message.admin.DescribeConfigsResponse;
import io.towline.protocol.message.admin.DescribeConfigsResponseBuilder;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Carries the balancer's commands in IncrementalAlterConfigs and its reports in DescribeConfigs.
 * Both name the broker resource {@value #RESOURCE_NAME}, which is no broker id, so stock and 0.3.0
 * refuse them and store nothing.
 */
public final class BalanceRequests {
  public static final String RESOURCE_NAME = "towline.balance";

  /** The most moves that a report lists. */
  public static final int MAX_MOVE_COUNT = 1_000;

  private static final byte BROKER_RESOURCE = 4;

  /** A report is split into entries, since a string has at most 32,767 bytes. */
  private static final int CHUNK_LENGTH = 30_000;

  /** A request for a report. */
  public sealed interface Query {
    /** Asks for a {@link BalanceStatus}. */
    record Status() implements Query {}

    /** Asks for the {@link Hotspots}. */
    record Busiest() implements Query {}

    /** Asks for the {@link TopologyReport}. */
    record Topology() implements Query {}

    /** Asks for the {@link BalancePlan} that would follow {@code command}. */
    record DryRun(BalanceCommand command) implements Query {}
  }

  private BalanceRequests() {}

  public static IncrementalAlterConfigsRequest encodeCommand(BalanceCommand command) {
    var operation =
        new IncrementalAlterConfigsRequest.Operation(
            command.getClass().getSimpleName(),
            IncrementalAlterConfigsRequest.SET,
            RecordText.encode((Record) command));
    return new IncrementalAlterConfigsRequest(
        List.of(
            new IncrementalAlterConfigsRequest.Resource(
                BROKER_RESOURCE, RESOURCE_NAME, List.of(operation))),
        false);
  }

  public static boolean isCommand(IncrementalAlterConfigsRequest request) {
    return request.resources().size() == 1
        && request.resources().getFirst().resourceType() == BROKER_RESOURCE
        && request.resources().getFirst().resourceName().equals(RESOURCE_NAME);
  }

  /**
   * Throws {@link ApiException} if {@code request}, for which {@link #isCommand} holds, is
   * malformed.
   */
  public static BalanceCommand decodeCommand(IncrementalAlterConfigsRequest request) {
    var operations = request.resources().getFirst().configs();
    if (operations.size() != 1
        || operations.getFirst().configOperation() != IncrementalAlterConfigsRequest.SET) {
      throw createError("expected one SET operation");
    }
    return parseCommand(
        operations.getFirst().name(),
        Objects.requireNonNullElse(operations.getFirst().value(), ""));
  }

  public static DescribeConfigsRequest encodeQuery(Query query) {
    List<String> keys =
        switch (query) {
          case Query.Status _ -> List.of("status");
          case Query.Busiest _ -> List.of("hotspots");
          case Query.Topology _ -> List.of("topology");
          case Query.DryRun(BalanceCommand command) ->
              List.of(
                  "plan", command.getClass().getSimpleName(), RecordText.encode((Record) command));
        };
    return new DescribeConfigsRequest(
        List.of(new DescribeConfigsRequest.Resource(BROKER_RESOURCE, RESOURCE_NAME, keys)),
        false,
        false);
  }

  public static boolean isQuery(DescribeConfigsRequest request) {
    return request.resources().size() == 1
        && request.resources().getFirst().resourceType() == BROKER_RESOURCE
        && request.resources().getFirst().resourceName().equals(RESOURCE_NAME);
  }

  /**
   * Throws {@link ApiException} if {@code request}, for which {@link #isQuery} holds, is malformed.
   */
  public static Query decodeQuery(DescribeConfigsRequest request) {
    List<String> keys =
        Objects.requireNonNullElse(request.resources().getFirst().configurationKeys(), List.of());
    if (keys.equals(List.of("status"))) {
      return new Query.Status();
    } else if (keys.equals(List.of("hotspots"))) {
      return new Query.Busiest();
    } else if (keys.equals(List.of("topology"))) {
      return new Query.Topology();
    } else if (keys.size() == 3 && keys.getFirst().equals("plan")) {
      return new Query.DryRun(parseCommand(keys.get(1), keys.get(2)));
    }
    throw createError("expected the key status, hotspots, topology or plan");
  }

  /**
   * Encodes a {@link BalanceStatus}, a {@link BalancePlan}, a {@link TopologyReport} or {@link
   * Hotspots}.
   */
  public static DescribeConfigsResponse encodeReport(Record report) {
    String text = RecordText.encode(report);
    var entries = new ArrayList<DescribeConfigsResponse.Entry>();
    for (int start = 0; start < text.length(); start += CHUNK_LENGTH) {
      entries.add(
          new DescribeConfigsResponseBuilder.Entry()
              .setName(Integer.toString(entries.size()))
              .setValue(text.substring(start, Math.min(text.length(), start + CHUNK_LENGTH)))
              .setReadOnly(true)
              .build());
    }
    return new DescribeConfigsResponse(
        0,
        List.of(
            new DescribeConfigsResponse.Result(
                ErrorCode.NONE.code(), null, BROKER_RESOURCE, RESOURCE_NAME, entries)));
  }

  /** Throws {@link IllegalArgumentException} unless {@code result} holds a {@code type}. */
  public static <T extends Record> T decodeReport(
      DescribeConfigsResponse.Result result, Class<T> type) {
    return RecordText.decode(
        result.configs().stream()
            .map(DescribeConfigsResponse.Entry::value)
            .collect(Collectors.joining()),
        type);
  }

  private static BalanceCommand parseCommand(String name, String text) {
    Class<?> type =
        Arrays.stream(BalanceCommand.class.getPermittedSubclasses())
            .filter(candidate -> candidate.getSimpleName().equals(name))
            .findFirst()
            .orElseThrow(() -> createError("unknown command '%.40s'".formatted(name)));
    try {
      return (BalanceCommand) RecordText.decode(text, type);
    } catch (IllegalArgumentException e) {
      throw createError("%.200s".formatted(e.getMessage()));
    }
  }

  private static ApiException createError(String problem) {
    return new ApiException(
        ErrorCode.INVALID_REQUEST, "Malformed balancer request: " + problem + ".");
  }
}
