package io.towline.simulator.quorum;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.network.Connection;
import io.towline.network.Endpoint;
import io.towline.network.Exchange;
import io.towline.network.RequestMemory;
import io.towline.network.SecurityProtocol;
import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Principal;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.raft.core.io.InboundRequest;
import java.net.InetAddress;
import java.nio.ByteBuffer;

/** Presents a simulated Fetch or FetchSnapshot to the fan-out. */
final class FetchExchange<Q extends Request<R>, R extends Response> implements Exchange<Q, R> {
  private static final Caller CALLER =
      new Caller(Principal.ANONYMOUS, InetAddress.getLoopbackAddress(), Authorizer.DISABLED);

  private final Q request;
  private final InboundRequest inbound;
  private final Connection connection;
  private Runnable writeListener = () -> {};

  FetchExchange(Q request, InboundRequest inbound, Connection connection) {
    this.request = request;
    this.inbound = inbound;
    this.connection = connection;
  }

  /** Returns the same request in the form that the consensus core takes. */
  InboundRequest getInboundRequest() {
    return inbound;
  }

  @Override
  public Q request() {
    return request;
  }

  @Override
  public ApiKey api() {
    return Api.forRequest(request).key();
  }

  @Override
  public short version() {
    return inbound.version();
  }

  @Override
  public Endpoint listener() {
    return new Endpoint(inbound.listenerName(), "", 0, SecurityProtocol.PLAINTEXT);
  }

  @Override
  public Connection connection() {
    return connection;
  }

  @Override
  public boolean isForwarded() {
    return false;
  }

  @Override
  public void setWriteListener(Runnable listener) {
    writeListener = listener;
  }

  @Override
  public void sendResponse(R response) {
    inbound.sendResponse(response);
    writeListener.run();
  }

  @Override
  public void closeConnection() {
    connection.close();
  }

  @Override
  public int correlationId() {
    throw createUnusedError();
  }

  @Override
  public String clientId() {
    throw createUnusedError();
  }

  @Override
  public ByteBuffer frame() {
    throw createUnusedError();
  }

  @Override
  public RequestMemory memory() {
    throw createUnusedError();
  }

  @Override
  public void continueOnBulkLoop(Runnable task) {
    throw createUnusedError();
  }

  @Override
  public Caller caller() {
    return CALLER;
  }

  @Override
  public EventLoop eventLoop() {
    throw createUnusedError();
  }

  @Override
  public void sendNotController(R response) {
    throw createUnusedError();
  }

  @Override
  public void sendEncodedResponse(ByteBuf body) {
    throw createUnusedError();
  }

  @Override
  public void sendNoResponse() {
    throw createUnusedError();
  }

  private IllegalStateException createUnusedError() {
    return new IllegalStateException("The fan-out needs a real connection for api=" + api());
  }
}
