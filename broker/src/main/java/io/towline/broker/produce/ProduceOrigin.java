package io.towline.broker.produce;

import io.towline.broker.client.ClientProfile;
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
    ClientProfile client) {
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
        ClientProfile.DEFAULT);
  }
}
