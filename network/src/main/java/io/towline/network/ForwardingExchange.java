package io.towline.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.towline.config.concurrent.Scheduler;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An exchange that passes every call to another.
 *
 * @param <Q> the request type
 * @param <R> the response type
 */
public interface ForwardingExchange<Q extends Request<R>, R extends Response>
    extends Exchange<Q, R> {
  Exchange<Q, R> delegate();

  @Override
  default Q request() {
    return delegate().request();
  }

  @Override
  default ApiKey api() {
    return delegate().api();
  }

  @Override
  default short version() {
    return delegate().version();
  }

  @Override
  default int correlationId() {
    return delegate().correlationId();
  }

  @Override
  default @Nullable String clientId() {
    return delegate().clientId();
  }

  @Override
  default ByteBuffer frame() {
    return delegate().frame();
  }

  @Override
  default void continueOnBulkLoop(Runnable task) {
    delegate().continueOnBulkLoop(task);
  }

  @Override
  default Caller caller() {
    return delegate().caller();
  }

  @Override
  default Endpoint listener() {
    return delegate().listener();
  }

  @Override
  default Connection connection() {
    return delegate().connection();
  }

  @Override
  default boolean isForwarded() {
    return delegate().isForwarded();
  }

  @Override
  default EventLoop eventLoop() {
    return delegate().eventLoop();
  }

  @Override
  default void sendNotController(R response) {
    delegate().sendNotController(response);
  }

  @Override
  default void setWriteListener(Runnable listener) {
    delegate().setWriteListener(listener);
  }

  @Override
  default void sendNoResponse() {
    delegate().sendNoResponse();
  }

  @Override
  default void closeConnection() {
    delegate().closeConnection();
  }

  @Override
  default @Nullable String peerClientId() {
    return delegate().peerClientId();
  }

  @Override
  default RequestMemory memory() {
    return delegate().memory();
  }

  @Override
  default Scheduler scheduler() {
    return delegate().scheduler();
  }

  @Override
  default void setCommitOffset(long endOffset) {
    delegate().setCommitOffset(endOffset);
  }

  @Override
  default void sendResponse(R response) {
    delegate().sendResponse(response);
  }

  @Override
  default void sendFinalRefusal(R response) {
    delegate().sendFinalRefusal(response);
  }

  @Override
  default void sendConflictRefusal() {
    delegate().sendConflictRefusal();
  }

  @Override
  default void sendEncodedResponse(ByteBuf body) {
    delegate().sendEncodedResponse(body);
  }
}
