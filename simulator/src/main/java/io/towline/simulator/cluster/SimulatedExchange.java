package io.towline.simulator.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.towline.config.concurrent.Scheduler;
import io.towline.network.Caller;
import io.towline.network.Connection;
import io.towline.network.Endpoint;
import io.towline.network.Exchange;
import io.towline.network.RequestMemory;
import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.simulator.engine.Call;
import java.nio.ByteBuffer;
import java.util.Objects;

/** A request to a production handler that needs no socket. */
record SimulatedExchange<Q extends Request<R>, R extends Response>(
    Q request, Call call, Connection connection, Scheduler scheduler) implements Exchange<Q, R> {
  @Override
  public ApiKey api() {
    return Api.forRequest(request).key();
  }

  @Override
  public short version() {
    return call.getVersion();
  }

  @Override
  public int correlationId() {
    return call.getCorrelationId();
  }

  @Override
  public String clientId() {
    return Objects.requireNonNullElse(call.getClientId(), "client");
  }

  @Override
  public ByteBuffer frame() {
    return Messages.encodeRequestFrame(request);
  }

  @Override
  public RequestMemory memory() {
    return RequestMemory.UNCOUNTED;
  }

  @Override
  public void continueOnBulkLoop(Runnable task) {
    task.run();
  }

  @Override
  public Caller caller() {
    return Messages.CALLER;
  }

  @Override
  public boolean isForwarded() {
    return false;
  }

  @Override
  public void sendResponse(R response) {
    // The records of a Fetch response refer to buffers and files that the broker reuses.
    call.sendResponse(api() == ApiKey.FETCH ? Messages.copyResponse(request, response) : response);
  }

  @Override
  public void sendNotController(R response) {
    sendResponse(response);
  }

  @Override
  public String listenerName() {
    return SimulatedBroker.LISTENER_NAME;
  }

  @Override
  public Endpoint listener() {
    throw createConnectionError();
  }

  @Override
  public EventLoop eventLoop() {
    throw createConnectionError();
  }

  @Override
  public void setWriteListener(Runnable listener) {
    throw createConnectionError();
  }

  @Override
  public void sendEncodedResponse(ByteBuf body) {
    throw createConnectionError();
  }

  @Override
  public void sendNoResponse() {
    throw createConnectionError();
  }

  @Override
  public void closeConnection() {
    throw createConnectionError();
  }

  private IllegalStateException createConnectionError() {
    return new IllegalStateException(
        "The handler of api=%s needs a real connection".formatted(api()));
  }
}
