package io.towline.server.http;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.towline.server.metrics.LoadMetrics;
import io.towline.server.metrics.Samples;
import io.towline.server.status.Json;
import io.towline.server.status.NodeComponents;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;

/** Serves metrics, probes and the status page. No request changes anything. */
public final class HttpEndpoints implements AutoCloseable {
  private static final String TEXT = "text/plain; charset=utf-8";
  private static final String CONTENT_POLICY =
      "default-src 'none'; connect-src 'self'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; img-src data:";

  private record Reply(int status, String contentType, byte[] body) {
    static Reply createText(int status, String text) {
      return new Reply(status, TEXT, (text + "\n").getBytes(StandardCharsets.UTF_8));
    }
  }

  private final NodeComponents node;
  private final ReportSources sources;
  private final VoterProbes probes;
  private final HttpServer server;

  /** Binds {@code address} and starts to serve. */
  public HttpEndpoints(InetSocketAddress address, ReportSources sources) throws IOException {
    this.sources = sources;
    node = sources.node();
    probes = new VoterProbes(node);
    // The JDK's server takes its limits from system properties only.
    System.setProperty("jdk.httpserver.maxConnections", "256");
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("sun.net.httpserver.maxRspTime", "30");
    server =
        HttpServer.create(
            new InetSocketAddress(address.getHostString(), address.getPort()),
            0,
            "/",
            this::handleRequest);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      boolean isHead = exchange.getRequestMethod().equals("HEAD");
      Reply reply =
          isHead || exchange.getRequestMethod().equals("GET")
              ? buildReply(exchange.getRequestURI().getPath())
              : Reply.createText(HttpURLConnection.HTTP_BAD_METHOD, "Expected GET or HEAD.");
      exchange.getResponseHeaders().set("Content-Type", reply.contentType());
      exchange.getResponseHeaders().set("Content-Security-Policy", CONTENT_POLICY);
      exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
      exchange.getResponseHeaders().set("Cache-Control", "no-store");
      exchange.sendResponseHeaders(reply.status(), isHead ? -1 : reply.body().length);
      if (!isHead) {
        exchange.getResponseBody().write(reply.body());
      }
    }
  }

  private Reply buildReply(String path) throws IOException {
    try {
      return switch (path) {
        case "/" -> readPage();
        case "/status.json" ->
            new Reply(
                HttpURLConnection.HTTP_OK,
                "application/json",
                Json.MAPPER.writeValueAsBytes(
                    NodeReport.create(sources, probes.refreshContacts())));
        case "/metrics" -> formatMetrics();
        case "/live" -> {
          // Any answer shows that the Raft thread runs. Liveness never depends on a leader.
          var _ = node.describeQuorum();
          yield Reply.createText(HttpURLConnection.HTTP_OK, "live");
        }
        case "/ready" ->
            node.findUnreadyReason()
                .map(reason ->
                    Reply.createText(HttpURLConnection.HTTP_UNAVAILABLE, "not ready: " + reason))
                .orElse(Reply.createText(HttpURLConnection.HTTP_OK, "ready"));
        default ->
            Reply.createText(
                HttpURLConnection.HTTP_NOT_FOUND,
                "Expected /, /status.json, /metrics, /live or /ready.");
      };
    } catch (CompletionException _) {
      return Reply.createText(
          HttpURLConnection.HTTP_UNAVAILABLE, "The Raft thread does not answer.");
    }
  }

  private Reply formatMetrics() throws IOException {
    var body = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(body, sources.metrics().getSamples().toPrometheus());
    var samples = new Samples();
    sources
        .load()
        .readLocalActivity()
        .ifPresent(activity -> LoadMetrics.addBroker(samples, activity, sources.showsNames()));
    sources
        .load()
        .readRunningBalancer()
        .ifPresent(status -> LoadMetrics.addBalancer(samples, status));
    PrometheusTextFormatWriter.create().write(body, samples.toPrometheus());
    return new Reply(
        HttpURLConnection.HTTP_OK, PrometheusTextFormatWriter.CONTENT_TYPE, body.toByteArray());
  }

  private static Reply readPage() throws IOException {
    try (InputStream page =
        Objects.requireNonNull(HttpEndpoints.class.getResourceAsStream("status.html"))) {
      return new Reply(HttpURLConnection.HTTP_OK, "text/html; charset=utf-8", page.readAllBytes());
    }
  }
}
