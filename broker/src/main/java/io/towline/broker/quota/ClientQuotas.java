package io.towline.broker.quota;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.AttributeKey;
import io.towline.config.Config;
import io.towline.metadata.ClientQuota;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.QuotaEntity;
import io.towline.network.ApiRegistry;
import io.towline.network.Caller;
import io.towline.network.Connection;
import io.towline.network.Exchange;
import io.towline.network.Server;
import io.towline.node.plugin.QuotaCallback;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Principal;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.share.StateMessages;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import java.net.InetAddress;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Enforces client quotas around a server's handlers. A client over its quota is told for how long
 * to pause, and its connection is not read meanwhile. Without quotas a request pays for one check.
 */
public final class ClientQuotas implements ApiRegistry {
  private static final double NANOS_PER_TIME_UNIT = 1e7;

  /** A connection that would wait longer for its address's quota is closed. */
  private static final int MAX_CONNECTION_DELAY_MS = 1000;

  private static final AttributeKey<Limits> LIMITS =
      AttributeKey.valueOf(ClientQuotas.class, "limits");

  private static final AttributeKey<QuotaFetcher> FETCHER =
      AttributeKey.valueOf(ClientQuotas.class, "fetcher");

  private final Server server;
  private final Supplier<MetadataImage> images;
  private final @Nullable QuotaCallback callback;
  private final QuotaTracker tracker;
  private final int windowMs;
  private final QuotaHosts hosts = new QuotaHosts(Thread::startVirtualThread);
  private final QuotaTracker.@Nullable Limit brokerConnectionLimit;

  /** One client's limits, cached on its connection until the quotas or its client id change. */
  private record Limits(
      Object quotas,
      String clientId,
      QuotaTracker.@Nullable Limit produce,
      QuotaTracker.@Nullable Limit fetch,
      QuotaTracker.@Nullable Limit time) {}

  public ClientQuotas(
      Config config,
      Server server,
      Supplier<MetadataImage> images,
      @Nullable QuotaCallback callback) {
    this.callback = callback;
    this.server = server;
    this.images = images;
    tracker =
        new QuotaTracker(
            (double) Math.max(1, config.get(QuotaSettings.WINDOW_COUNT) - 1)
                * config.get(QuotaSettings.WINDOW_SECONDS),
            Runtime.getRuntime().maxMemory());
    windowMs =
        Math.clamp(
            SECONDS.toMillis(config.get(QuotaSettings.WINDOW_SECONDS)), 0, Integer.MAX_VALUE);
    brokerConnectionLimit =
        config
            .find(QuotaSettings.MAX_CONNECTION_RATE)
            .map(rate ->
                new QuotaTracker.Limit(
                    new QuotaTracker.Account(QuotaTracker.Kind.CONNECTIONS, null, null), rate))
            .orElse(null);
    server.setConnectionThrottle(this::chargeConnection);
  }

  public QuotaStatus getStatus() {
    return tracker.getStatus(System.nanoTime());
  }

  @Override
  public <Q extends Request<R>, R extends Response> void register(
      Class<Q> requestType, Consumer<Exchange<Q, R>> handler) {
    server.register(
        requestType,
        exchange -> {
          var quotas = images.get().quotas();
          if ((quotas.isEmpty() && callback == null)
              || precedesLogin(exchange)
              || isFromBroker(exchange.request(), exchange.caller())) {
            handler.accept(exchange);
          } else if (callback != null) {
            CallbackQuotas.runWithQuotas(
                callback, exchange, found -> handleWithLimits(exchange, handler, toLimits(found)));
          } else {
            handleWithLimits(exchange, handler, getLimits(exchange, quotas));
          }
        });
  }

  private <Q extends Request<R>, R extends Response> void handleWithLimits(
      Exchange<Q, R> exchange, Consumer<Exchange<Q, R>> handler, Limits limits) {
    QuotaTracker.Limit produceLimit = exchange.api() == ApiKey.PRODUCE ? limits.produce() : null;
    QuotaTracker.Limit fetchLimit =
        exchange.api() == ApiKey.FETCH || exchange.api() == ApiKey.SHARE_FETCH
            ? limits.fetch()
            : null;
    if (produceLimit == null && fetchLimit == null && limits.time() == null) {
      handler.accept(exchange);
      return;
    }
    long startNanos = System.nanoTime();
    // A request's own time is known only afterwards, so it delays the client's next one.
    int throttleMs =
        Math.max(
            tracker.charge(produceLimit, exchange.frame().limit(), startNanos),
            Math.min(windowMs, tracker.charge(limits.time(), 0, startNanos)));
    if (throttleMs > 0) {
      exchange.connection().throttle(throttleMs);
    }
    Connection connection = exchange.connection();
    QuotaFetcher fetcher =
        connection.getOrCreateAttribute(FETCHER, () -> createFetcher(connection));
    handler.accept(
        fetchLimit == null
            ? new ThrottledExchange<>(exchange, exchange.memory(), throttleMs, _ -> 0)
            : new ThrottledExchange<>(
                exchange,
                new QuotaLimitedMemory(
                    exchange.memory(),
                    () -> tracker.getAllowance(fetchLimit, fetcher, System.nanoTime())),
                throttleMs,
                sizeBytes ->
                    tracker.chargeFetch(fetchLimit, fetcher, sizeBytes, System.nanoTime())));
    long endNanos = System.nanoTime();
    tracker.charge(limits.time(), (double) (endNanos - startNanos) / NANOS_PER_TIME_UNIT, endNanos);
  }

  private static QuotaFetcher createFetcher(Connection connection) {
    var fetcher = new QuotaFetcher();
    connection.addCloseListener(() -> fetcher.isClosed = true);
    return fetcher;
  }

  /** Such a request has no user yet, so anybody could overdraw the account that it would use. */
  private static boolean precedesLogin(Exchange<?, ?> exchange) {
    return exchange.api() == ApiKey.API_VERSIONS
        && exchange.listener().protocol().usesSasl()
        && exchange.principal().equals(Principal.ANONYMOUS);
  }

  /** Whether {@code request} is another broker's. Any client can send a replica id. */
  static boolean isFromBroker(Request<?> request, Caller caller) {
    boolean claimsToBeBroker =
        switch (request) {
          case FetchRequest fetch -> fetch.getSenderId() >= 0;
          case OffsetForLeaderEpochRequest query -> query.replicaId() >= 0;
          case AddPartitionsToTxnRequest addition -> !addition.transactions().isEmpty();
          case WriteTxnMarkersRequest _, StateMessages.GroupEntries<?> _ -> true;
          default -> false;
        };
    return claimsToBeBroker && caller.isAllowedOnCluster(AclOperation.CLUSTER_ACTION);
  }

  @SuppressWarnings("ReferenceEquality") // Images share the quotas that did not change.
  private static Limits getLimits(
      Exchange<?, ?> exchange, Map<QuotaEntity, SortedMap<String, Double>> quotas) {
    String clientId = Objects.toString(exchange.clientId(), "");

    var attribute = exchange.connection().attributes().attr(LIMITS);
    Limits limits = attribute.get();
    if (limits == null || limits.quotas() != quotas || !limits.clientId().equals(clientId)) {
      String user = exchange.principal().name();
      limits =
          new Limits(
              quotas,
              clientId,
              QuotaTracker.findLimit(quotas, QuotaTracker.Kind.PRODUCED_BYTES, user, clientId),
              QuotaTracker.findLimit(quotas, QuotaTracker.Kind.FETCHED_BYTES, user, clientId),
              QuotaTracker.findLimit(quotas, QuotaTracker.Kind.REQUEST_TIME, user, clientId));
      attribute.set(clientId.length() > ClientQuota.MAX_NAME_LENGTH ? null : limits);
    }
    return limits;
  }

  private static Limits toLimits(Map<String, ClientQuota> quotas) {
    Function<QuotaTracker.Kind, QuotaTracker.@Nullable Limit> finder =
        kind -> QuotaTracker.createLimit(kind, quotas.get(kind.key));
    return new Limits(
        quotas,
        "",
        finder.apply(QuotaTracker.Kind.PRODUCED_BYTES),
        finder.apply(QuotaTracker.Kind.FETCHED_BYTES),
        finder.apply(QuotaTracker.Kind.REQUEST_TIME));
  }

  private int chargeConnection(InetAddress address, boolean isInterBroker) {
    QuotaTracker.Limit brokerLimit = isInterBroker ? null : brokerConnectionLimit;
    var quotas = images.get().quotas();
    QuotaTracker.Limit addressLimit = null;
    if (!quotas.isEmpty()) {
      hosts.refreshNames(quotas);
      addressLimit =
          QuotaTracker.findConnectionLimit(quotas, address, hosts.getEntityName(address));
    }
    long nowNanos = System.nanoTime();
    int delayMs =
        Math.max(
            tracker.charge(addressLimit, 1, nowNanos), tracker.charge(brokerLimit, 1, nowNanos));
    if (delayMs <= MAX_CONNECTION_DELAY_MS) {
      return delayMs;
    }
    tracker.charge(addressLimit, -1, nowNanos);
    tracker.charge(brokerLimit, -1, nowNanos);
    return -1;
  }
}
