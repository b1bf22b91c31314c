package io.towline.broker.lifecycle;

import io.towline.node.ControllerChannel;
import io.towline.protocol.Api;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;

/** A controller channel whose requests a test takes and answers. */
final class ScriptedChannel implements ControllerChannel {
  private final BlockingQueue<Sent> requests = new LinkedBlockingQueue<>();

  private record Sent(Request<?> request, CompletableFuture<Response> response) {}

  @Override
  public <R extends Response> CompletableFuture<R> send(
      Request<R> request, Predicate<R> isNotController, int timeoutMs) {
    var sent = new Sent(request, new CompletableFuture<>());
    requests.add(sent);
    return sent.response().thenApply(Api.forRequest(request).responseCodec().type()::cast);
  }

  /** Waits for the next request, answers it and returns it. */
  <Q extends Request<R>, R extends Response> Q answerNextRequest(Class<Q> type, R response)
      throws InterruptedException {
    Sent sent = requests.take();
    sent.response().complete(response);
    return type.cast(sent.request());
  }

  @Override
  public void close() {}
}
