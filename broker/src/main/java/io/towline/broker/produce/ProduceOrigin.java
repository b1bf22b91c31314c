package io.towline.broker.produce;

import io.towline.network.Caller;
import io.towline.network.RequestMemory;
import io.towline.protocol.message.data.ProduceResponse;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The origin of one Produce request.
 *
 * @param executor the thread of its connection, on which the request is handled
 * @param backpressure stops reading from the connection for a moment
 * @param bulkExecutor runs a long task before any later request of the connection, and passes it
 *     the thread that replaces {@code executor}
 * @param responder called once
 * @param isKafkajs whether the batches may be from kafkajs, which can lose records in any retry
 * @param isSarama whether the client is recognized as Sarama, which renews a retry's timestamps
 * @param isFranzGo whether the client is recognized as franz-go, which keeps a retry's timestamps
 * @param isLibrdkafka whether the client is recognized as librdkafka, which raises its epoch after
 *     a sequence error
 * @param mayReuseSequences whether the client may send other records with a stored batch's
 *     sequences
 */
public record ProduceOrigin(
    Caller caller,
    short version,
    String listenerName,
    Executor executor,
    Runnable backpressure,
    RequestMemory memory,
    Consumer<Consumer<Executor>> bulkExecutor,
    Consumer<ProduceResponse> responder,
    boolean isKafkajs,
    boolean isSarama,
    boolean isFranzGo,
    boolean isLibrdkafka,
    boolean mayReuseSequences) {
  /** Creates the origin of a request whose client handles its own retries. */
  public ProduceOrigin(
      Caller caller,
      short version,
      String listenerName,
      Executor executor,
      Runnable backpressure,
      RequestMemory memory,
      Consumer<Consumer<Executor>> bulkExecutor,
      Consumer<ProduceResponse> responder) {
    this(
        caller,
        version,
        listenerName,
        executor,
        backpressure,
        memory,
        bulkExecutor,
        responder,
        /* isKafkajs= */ false,
        /* isSarama= */ false,
        /* isFranzGo= */ false,
        /* isLibrdkafka= */ false,
        /* mayReuseSequences= */ false);
  }
}
