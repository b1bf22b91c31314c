package io.towline.systemtests.group;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.data.InitProducerIdRequest;
import io.towline.protocol.message.data.InitProducerIdResponse;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.group.OffsetFetchRequestBuilder;
import io.towline.protocol.message.transaction.AddOffsetsToTxnRequest;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequestBuilder;
import io.towline.protocol.message.transaction.DescribeTransactionsRequest;
import io.towline.protocol.message.transaction.DescribeTransactionsResponse;
import io.towline.protocol.message.transaction.EndTxnRequest;
import io.towline.protocol.message.transaction.EndTxnResponse;
import io.towline.protocol.message.transaction.ListTransactionsRequest;
import io.towline.protocol.message.transaction.TxnOffsetCommitRequest;
import io.towline.systemtests.MessageText;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Sends a seeded sequence of valid and invalid transaction requests, and records the responses. */
final class TransactionScript {
  static final String TOPIC = "ledger";
  private static final String GROUP = "readers";
  private static final int STEP_COUNT = 500;

  private final WireConnection connection;
  private final Uuid topicId;
  private final String name;
  private final SplittableRandom random;
  private final boolean mayBumpEpoch;
  private final boolean isStock;
  private int lastBumpedEpoch = -1;
  private final List<String> transcript = new ArrayList<>();

  TransactionScript(
      WireConnection connection, Uuid topicId, short transactionVersion, boolean isStock) {
    this.isStock = isStock;
    mayBumpEpoch = transactionVersion == 2;
    this.connection = connection;
    this.topicId = topicId;
    name = "script-" + transactionVersion;
    random = new SplittableRandom(transactionVersion);
  }

  List<String> runSteps() throws IOException {
    recordResponse(new EndTxnRequest(name, 0, (short) 0, true), 3);
    recordResponse(new DescribeTransactionsRequest(List.of(name, "")), 0);
    recordResponse(new InitProducerIdRequest("", 1000, -1, (short) -1), 4);
    recordResponse(new InitProducerIdRequest(name, 0, -1, (short) -1), 4);
    recordResponse(new InitProducerIdRequest(name, 900_001, -1, (short) -1), 4);
    recordResponse(new InitProducerIdRequest(name, 1000, 5, (short) -1), 4);
    recordResponse(new ListTransactionsRequest(List.of(), new long[0], -1, "("), 2);
    initProducer(-1, (short) -1, 0);
    for (int step = 0; step < STEP_COUNT; step++) {
      sendRandomRequest(waitForMarkers(), step);
    }
    initProducer(-1, (short) -1, 0);
    return transcript;
  }

  private void sendRandomRequest(DescribeTransactionsResponse.Transaction current, int step)
      throws IOException {
    long producerId = current.producerId() + (random.nextInt(20) == 0 ? 5000 : 0);
    short epoch =
        (short)
            Math.max(
                0, current.producerEpoch() + (random.nextInt(4) == 0 ? random.nextInt(-2, 2) : 0));
    var topics = List.of(new AddPartitionsToTxnRequest.Topic(TOPIC, new int[] {random.nextInt(4)}));
    switch (random.nextInt(12)) {
      case 0 -> initProducer(-1, (short) -1, random.nextInt(6));
      case 1 -> {
        // Stock aborts an open transaction before it checks the epoch. Towline does not.
        if (!current.transactionState().equals("Ongoing")) {
          initProducer(producerId, epoch, random.nextInt(3, 6));
        }
      }
      case 2, 3 ->
          recordResponse(
              new AddPartitionsToTxnRequest(List.of(), name, producerId, epoch, topics),
              random.nextInt(4));
      case 4 ->
          recordResponse(
              new AddPartitionsToTxnRequestBuilder()
                  .setTransactions(
                      List.of(
                          new AddPartitionsToTxnRequest.Transaction(
                              name,
                              producerId,
                              epoch,
                              random.nextBoolean() || !mayBumpEpoch,
                              topics)))
                  .build(),
              random.nextInt(4, 6));
      case 5 ->
          recordResponse(
              new AddOffsetsToTxnRequest(name, producerId, epoch, GROUP), random.nextInt(5));
      case 6, 7 ->
          recordResponse(
              new TxnOffsetCommitRequest(
                  name,
                  GROUP,
                  producerId,
                  epoch,
                  -1,
                  "",
                  null,
                  List.of(
                      new TxnOffsetCommitRequest.Topic(
                          TOPIC,
                          topicId,
                          List.of(
                              new TxnOffsetCommitRequest.Partition(
                                  random.nextInt(4), step, -1, ""))))),
              random.nextInt(mayBumpEpoch ? 7 : 5));
      case 8 ->
          recordResponse(
              new ListTransactionsRequest(
                  List.of("Ongoing", "Dead", "Other"), new long[] {producerId}, -1, "script-.*"),
              random.nextInt(3));
      default -> {
        // Stock takes any request of the previous epoch for a retry, even if that producer is
        // fenced.
        boolean isFalseRetry =
            epoch + 1 == current.producerEpoch() && current.producerEpoch() != lastBumpedEpoch;
        var request = new EndTxnRequest(name, producerId, epoch, random.nextBoolean());
        int version =
            (random.nextBoolean() && mayBumpEpoch && !isFalseRetry) ? 5 : random.nextInt(5);
        EndTxnResponse response = connection.send(request, version);
        if (!isStock
            && version == 5
            && request.committed()
            && !current.transactionState().equals("Ongoing")
            && response.errorCode() == ErrorCode.CONCURRENT_TRANSACTIONS.code()) {
          // Towline's first answer to a commit without an open transaction.
          response = connection.send(request, version);
        }
        if (isStock
            && version == 5
            && request.committed()
            && epoch + 1 == current.producerEpoch()
            && current.transactionState().equals("CompleteAbort")
            && response.errorCode() == ErrorCode.INVALID_TXN_STATE.code()) {
          // KAFKA-20785: the abort has fenced this epoch.
          response =
              new EndTxnResponse(
                  0,
                  ErrorCode.PRODUCER_FENCED.code(),
                  response.producerId(),
                  response.producerEpoch());
        }
        recordExchange(request, version, response);
        if (response.errorCode() == ErrorCode.NONE.code()) {
          lastBumpedEpoch = response.producerEpoch();
        }
      }
    }
  }

  private void initProducer(long producerId, short epoch, int version) {
    var request = new InitProducerIdRequest(name, 600_000, producerId, epoch);
    transcript.add(
        formatMessage(request)
            + " -> "
            + Waits.retryUntilSuccess(
                "InitProducerId",
                () -> {
                  InitProducerIdResponse response = connection.send(request, version);
                  return Optional.of(response)
                      .filter(_ -> !ErrorCode.forCode(response.errorCode()).isRetriable())
                      .orElseThrow();
                }));
  }

  private DescribeTransactionsResponse.Transaction waitForMarkers() throws IOException {
    DescribeTransactionsResponse.Transaction current =
        Waits.retryUntilSuccess(
            "the markers",
            () ->
                connection
                    .send(new DescribeTransactionsRequest(List.of(name)), 0)
                    .transactionStates()
                    .stream()
                    .filter(state -> !state.transactionState().startsWith("Prepare"))
                    .findFirst()
                    .orElseThrow());
    transcript.add(formatMessage(current));
    var group =
        new OffsetFetchRequest.Group(
            GROUP,
            null,
            -1,
            List.of(new OffsetFetchRequest.Topic(TOPIC, Uuid.ZERO, new int[] {0, 1, 2})));
    transcript.add(
        formatMessage(
            connection
                .send(
                    new OffsetFetchRequestBuilder()
                        .setGroups(List.of(group))
                        .setRequireStable(true)
                        .build(),
                    9)
                .groups()));
    return current;
  }

  private void recordResponse(Request<?> request, int version) throws IOException {
    recordExchange(request, version, connection.send(request, version));
  }

  private void recordExchange(Request<?> request, int version, Response response) {
    transcript.add(
        "%s v%d -> %s".formatted(formatMessage(request), version, formatMessage(response)));
  }

  /** Formats {@code message} with sorted partitions and without timestamps. */
  static String formatMessage(Object message) {
    var text =
        new MessageText(_ -> "ID", Set.of("producerIdFilters")) {
          @Override
          protected String printField(Record record, String field, @Nullable Object value) {
            return print(
                value instanceof int[] indexes ? Arrays.stream(indexes).sorted().toArray() : value);
          }
        };
    return text.print(message).replaceAll("\\d{13}", "TIME");
  }
}
