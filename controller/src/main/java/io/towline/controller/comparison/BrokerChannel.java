package io.towline.controller.comparison;

import io.towline.metadata.Broker;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.util.concurrent.CompletableFuture;

/** Sends the controller's requests to brokers. */
public interface BrokerChannel {
  /** A channel that never answers, for a controller whose brokers have no listeners. */
  BrokerChannel DISCONNECTED =
      new BrokerChannel() {
        @Override
        public <R extends Response> CompletableFuture<R> send(
            Broker broker, int listenerIndex, Request<R> request) {
          return new CompletableFuture<>();
        }
      };

  /**
   * Sends {@code request}. The future completes on the controller thread, between two polls.
   *
   * @param listenerIndex selects among the broker's usable listeners, modulo their count
   */
  <R extends Response> CompletableFuture<R> send(
      Broker broker, int listenerIndex, Request<R> request);
}
