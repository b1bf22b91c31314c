package io.towline.server.inspect;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.towline.config.Config;
import io.towline.config.ConfigException;
import io.towline.network.tls.TlsContext;
import io.towline.protocol.extension.ClientIds;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSocketFactory;

/** Tests whether a node's TLS stores and those of a running controller accept each other. */
final class QuorumTlsProbe {
  private static final int TIMEOUT_MS = 3_000;

  enum Result {
    ACCEPTED,
    REFUSED,
    UNKNOWN
  }

  private QuorumTlsProbe() {}

  /** Returns at the first acceptance. {@code listenerConfig} has the prefix of the listener. */
  static Result probeControllers(Config listenerConfig, List<InetSocketAddress> addresses) {
    SSLSocketFactory factory;
    try {
      factory = TlsContext.createJdkContext(listenerConfig).getSocketFactory();
    } catch (ConfigException _) {
      // The listener's TlsContext reports the errors of the stores that are selected.
      return Result.UNKNOWN;
    }
    var acceptance = new CompletableFuture<Result>();
    List<CompletableFuture<Result>> probes =
        addresses.stream()
            .map(address ->
                CompletableFuture.supplyAsync(
                        () -> probeController(factory, address), Thread::startVirtualThread)
                    .completeOnTimeout(Result.UNKNOWN, TIMEOUT_MS, MILLISECONDS)
                    .whenComplete((result, _) -> {
                      if (result == Result.ACCEPTED) {
                        acceptance.complete(result);
                      }
                    }))
            .toList();
    CompletableFuture.anyOf(
            acceptance, CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new)))
        .join();
    if (acceptance.isDone()) {
      return Result.ACCEPTED;
    }
    return probes.stream().anyMatch(probe -> probe.join() == Result.REFUSED)
        ? Result.REFUSED
        : Result.UNKNOWN;
  }

  private static Result probeController(SSLSocketFactory factory, InetSocketAddress address) {
    boolean isConnected = false;
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(address.getHostString(), address.getPort()), TIMEOUT_MS);
      isConnected = true;
      socket.setSoTimeout(TIMEOUT_MS);
      // Under TLS 1.3, a client learns of its refusal only after its handshake has ended.
      return ListenerProbe.exchangeApiVersions(
              factory.createSocket(socket, address.getHostString(), address.getPort(), true),
              ClientIds.TOOL)
          ? Result.ACCEPTED
          : Result.REFUSED;
    } catch (IOException e) {
      return isConnected && !(e instanceof SocketTimeoutException)
          ? Result.REFUSED
          : Result.UNKNOWN;
    }
  }
}
