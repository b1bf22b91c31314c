package io.towline.plugins.authorization;

import io.netty.buffer.ByteBuf;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.network.ForwardingExchange;
import io.towline.network.Futures;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import org.jspecify.annotations.Nullable;

/**
 * One run of a handler. Its answer reaches the client only if the handler has lacked no decision.
 *
 * @param <Q> the request type
 * @param <R> the response type
 */
final class DecidedExchange<Q extends Request<R>, R extends Response>
    implements ForwardingExchange<Q, R> {
  private final Exchange<Q, R> delegate;
  private final RequestDecisions decisions;
  private final Caller caller;
  private final Runnable incompleteRunHandler;
  private volatile @Nullable Runnable writeListener;

  DecidedExchange(
      Exchange<Q, R> delegate, RequestDecisions decisions, Runnable incompleteRunHandler) {
    this.delegate = delegate;
    this.decisions = decisions;
    this.incompleteRunHandler = incompleteRunHandler;
    caller =
        new Caller(
            delegate.principal(),
            delegate.clientAddress(),
            decisions,
            delegate.caller().builtPrincipal());
  }

  @Override
  public Exchange<Q, R> delegate() {
    return delegate;
  }

  @Override
  public Caller caller() {
    return caller;
  }

  @Override
  public void setWriteListener(Runnable listener) {
    writeListener = listener;
  }

  @Override
  public void sendResponse(R response) {
    if (finishRun()) {
      delegate.sendResponse(response);
    }
  }

  @Override
  public void sendEncodedResponse(ByteBuf body) {
    if (finishRun()) {
      delegate.sendEncodedResponse(body);
    } else {
      body.release();
    }
  }

  @Override
  public void sendNoResponse() {
    if (finishRun()) {
      delegate.sendNoResponse();
    }
  }

  @Override
  public void closeConnection() {
    if (finishRun()) {
      delegate.closeConnection();
    }
  }

  /** Returns whether the handler's answer is valid. */
  private boolean finishRun() {
    Runnable listener = writeListener;
    if (decisions.getMissingChecks().isEmpty()) {
      if (listener != null) {
        delegate.setWriteListener(listener);
      }
      return true;
    }
    if (listener != null) {
      Futures.tryExecute(eventLoop(), listener);
    }
    incompleteRunHandler.run();
    return false;
  }
}
