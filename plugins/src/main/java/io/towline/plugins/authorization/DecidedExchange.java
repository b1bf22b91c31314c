package io.towline.plugins.authorization;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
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
  private final AuthorizedRequest<Q, R> reviewer;
  private volatile @Nullable Runnable writeListener;

  DecidedExchange(
      Exchange<Q, R> delegate, RequestDecisions decisions, AuthorizedRequest<Q, R> reviewer) {
    this.delegate = delegate;
    this.decisions = decisions;
    this.reviewer = reviewer;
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
    finishRun(() -> delegate.sendResponse(response));
  }

  @Override
  public void sendEncodedResponse(ByteBuf body) {
    if (!finishRun(() -> delegate.sendEncodedResponse(body))) {
      body.release();
    }
  }

  @Override
  public void sendNoResponse() {
    finishRun(delegate::sendNoResponse);
  }

  @Override
  public void closeConnection() {
    finishRun(delegate::closeConnection);
  }

  /** Returns whether the handler's answer is valid, in which case {@code sender} runs. */
  @CanIgnoreReturnValue
  private boolean finishRun(Runnable sender) {
    Runnable listener = writeListener;
    if (reviewer.isValid(decisions)) {
      if (listener != null) {
        delegate.setWriteListener(listener);
      }
      reviewer.acceptRun(decisions, sender);
      return true;
    }
    if (listener != null) {
      Futures.tryExecute(eventLoop(), listener);
    }
    reviewer.rejectRun(decisions);
    return false;
  }
}
