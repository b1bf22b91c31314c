package io.towline.systemtests.differential;

import io.towline.metadata.BrokerIds;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.topic.ElectLeadersResponse;
import io.towline.protocol.metadata.PartitionRecord;
import io.towline.systemtests.MessageText;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Prints a message or record so that equal meaning gives equal text: lists of structures are
 * sorted, topic ids become names, and values that differ between stock's own runs are left out.
 */
final class CanonicalText extends MessageText {
  /** Free text, times, log offsets and random values. */
  private static final Set<String> VARYING_FIELDS =
      Set.of(
          "errorMessage",
          "documentation",
          "throttleTimeMs",
          "brokerEpoch",
          "hmac",
          "tokenId",
          "issueTimestamp",
          "maxTimestamp",
          "expirationTimestamp",
          "issueTimestampMs",
          "maxTimestampMs",
          "expiryTimestampMs");

  private CanonicalText(Function<Uuid, String> idPrinter, Set<String> omittedFields) {
    super(idPrinter, omittedFields);
  }

  /** Returns a printer for comparisons between two controllers. */
  static CanonicalText createMasking(Map<Uuid, String> topicNames) {
    return new CanonicalText(
        id ->
            id.high() == RequestChoices.CHOSEN_ID_HIGH || id.isReserved()
                ? "#" + id.low()
                : topicNames.getOrDefault(id, "random"),
        VARYING_FIELDS);
  }

  /** Returns a printer for comparisons between two replays of one log. */
  static CanonicalText createExact() {
    return new CanonicalText(Uuid::toString, Set.of());
  }

  @Override
  public String print(@Nullable Object value) {
    return switch (value) {
      case ElectLeadersResponse response when response.errorCode() == 0 ->
          // Stock also lists every topic that needed no election, without partitions.
          print(
              response.replicaElectionResults().stream()
                  .filter(topic -> !topic.partitionResult().isEmpty())
                  .toList());
      // Beside a top-level error, a response only repeats parts of its request.
      case Record record when record instanceof Response && findErrorCode(record) != 0 ->
          "%s(errorCode=%d)".formatted(record.getClass().getSimpleName(), findErrorCode(record));
      case null, default -> super.print(value);
    };
  }

  @Override
  protected String printField(Record record, String name, @Nullable Object value) {
    // Stock writes the ELR in hash order, and keeps members that a reassignment has removed.
    if (record instanceof PartitionRecord partition && name.equals("eligibleLeaderReplicas")) {
      int[] elr = value == null ? BrokerIds.NONE : (int[]) value;
      return print(
          IntStream.of(elr)
              .filter(id -> BrokerIds.contains(partition.replicas(), id))
              .sorted()
              .toArray());
    }
    // These directories are parallel to the replicas, so their order matters.
    return record instanceof PartitionRecord && value instanceof List<?> directories
        ? directories.stream().map(this::print).toList().toString()
        : print(value);
  }

  private static short findErrorCode(Record response) {
    return Arrays.stream(response.getClass().getRecordComponents())
        .filter(field -> field.getName().equals("errorCode"))
        .map(field -> (Short) readField(response, field))
        .findFirst()
        .orElse((short) 0);
  }
}
