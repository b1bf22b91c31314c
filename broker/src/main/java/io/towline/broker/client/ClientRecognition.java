package io.towline.broker.client;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.util.AttributeKey;
import io.towline.network.ApiRegistry;
import io.towline.network.Connection;
import io.towline.network.Exchange;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Records;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.record.RecordBatch;
import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a client library by its handshake, client id and batch headers.
 * journal/decisions/coordinators/delayed-requests.md lists what each client does.
 */
public final class ClientRecognition {
  private static final AttributeKey<CachedProfile> PROFILE =
      AttributeKey.valueOf(ClientRecognition.class, "profile");
  private static final AttributeKey<Handshake> HANDSHAKE =
      AttributeKey.valueOf(ClientRecognition.class, "handshake");

  // The latest versions of kafkajs 2.2.4.
  private static final int KAFKAJS_HANDSHAKE_VERSION = 2;
  private static final int KAFKAJS_COMMIT_VERSION = 5;
  private static final int KAFKAJS_TRANSACTION_VERSION = 1;

  /**
   * The clients with this version of the transaction requests start every connection with
   * ApiVersions.
   */
  private static final int NEGOTIATED_TRANSACTION_VERSION = 3;

  /** franz-go sends it from 1.17. */
  private static final int FIRST_RENAMED_FRANZ_GO_VERSION = 10;

  /** Beyond this count the least recent client is forgotten. */
  private static final int MAX_CLIENT_COUNT = 10_000;

  /** The hash bounds the memory, because a client id can have 32 KiB. */
  private record ClientKey(InetAddress address, int clientIdHash) {
    ClientKey(Exchange<?, ?> exchange) {
      this(exchange.clientAddress(), Objects.hashCode(exchange.clientId()));
    }
  }

  /** The clients that may be franz-go, which before 1.21 sends ApiVersions once to each broker. */
  @GuardedBy("SOFTWARE_BY_CLIENT")
  private static final LinkedHashMap<ClientKey, Software> SOFTWARE_BY_CLIENT =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /** A connection's first ApiVersions request. */
  private record Handshake(short version, int correlationId, Software software) {}

  private enum Software {
    JAVA,
    LIBRDKAFKA,
    KAFKA_PYTHON,
    SARAMA,
    FRANZ_GO,
    UNNAMED,
    OTHER
  }

  /** A proxy can send the requests of several clients on one connection. */
  private record CachedProfile(@Nullable String clientId, short version, ClientProfile profile) {}

  private ClientRecognition() {}

  /** Returns the profile of the producer that sent {@code request}, which its connection caches. */
  public static ClientProfile getProfile(Exchange<?, ?> exchange, ProduceRequest request) {
    var attribute = exchange.connection().attributes().attr(PROFILE);
    CachedProfile cached = attribute.get();
    // kafkajs without acknowledgements needs no allowance.
    boolean isCacheable = request.acks() != 0;
    if (isCacheable
        && cached != null
        && cached.version == exchange.version()
        && Objects.equals(cached.clientId, exchange.clientId())) {
      return cached.profile;
    }
    ClientProfile profile = identifyClient(exchange, request);
    if (isCacheable && (hasBatchLeaderEpoch(request, 0) || hasBatchLeaderEpoch(request, -1))) {
      attribute.set(new CachedProfile(exchange.clientId(), exchange.version(), profile));
    }
    return profile;
  }

  private static ClientProfile identifyClient(Exchange<?, ?> exchange, ProduceRequest request) {
    if (mayBeKafkajsProducer(exchange)) {
      if (KafkajsRequest.hasKafkajsEncoding(request, exchange.version())) {
        return ClientProfile.KAFKAJS;
      }
      if (KafkajsRequest.hasSaramaEncoding(request, exchange.version())) {
        return ClientProfile.SARAMA;
      }
    }
    if (isSarama(exchange)) {
      return ClientProfile.SARAMA;
    }
    if (isFranzGo(exchange, request)) {
      return ClientProfile.FRANZ_GO;
    }
    if (isKafkaPython(exchange)) {
      return ClientProfile.KAFKA_PYTHON;
    }
    return isLibrdkafka(exchange, request) ? ClientProfile.LIBRDKAFKA : ClientProfile.DEFAULT;
  }

  /** Whether the client may start a connection with this request, and not with ApiVersions. */
  public static boolean mayOmitHandshake(Exchange<?, ?> exchange) {
    return exchange.connection().attributes().attr(HANDSHAKE).get() == null
        && (exchange.api() == ApiKey.OFFSET_COMMIT
            || exchange.version() < NEGOTIATED_TRANSACTION_VERSION);
  }

  /** Whether the client allows a million requests in flight. */
  public static boolean pipelinesCommits(Connection connection) {
    return findFirstCorrelationId(connection).isPresent();
  }

  /** Returns the correlation id of the handshake, if the client is librdkafka. */
  public static OptionalInt findFirstCorrelationId(Connection connection) {
    Handshake handshake = connection.attributes().attr(HANDSHAKE).get();
    return handshake != null && handshake.software == Software.LIBRDKAFKA
        ? OptionalInt.of(handshake.correlationId)
        : OptionalInt.empty();
  }

  /** Returns a view of {@code registry} that records the ApiVersions request of each connection. */
  public static ApiRegistry recordHandshakes(ApiRegistry registry) {
    return new ApiRegistry() {
      @Override
      public <Q extends Request<R>, R extends Response> void register(
          Class<Q> requestType, Consumer<Exchange<Q, R>> handler) {
        registry.register(
            requestType,
            exchange -> {
              if (exchange.request() instanceof ApiVersionsRequest request) {
                Software software = classifySoftware(request);
                recordClient(exchange, software);
                exchange
                    .connection()
                    .attributes()
                    .attr(HANDSHAKE)
                    .setIfAbsent(
                        new Handshake(exchange.version(), exchange.correlationId(), software));
              }
              handler.accept(exchange);
            });
      }
    };
  }

  /** Returns whether the client follows a refusal with a repetition that can be admitted. */
  public static boolean isRetried(Exchange<?, ?> exchange) {
    Handshake handshake = exchange.connection().attributes().attr(HANDSHAKE).get();
    if (exchange.request() instanceof OffsetCommitRequest commit) {
      return isCommitRetried(exchange, commit);
    }
    if (exchange.api() == ApiKey.INIT_PRODUCER_ID && handshake == null) {
      // Sarama repeats it on a new connection, which would be refused too.
      return exchange.version() >= NEGOTIATED_TRANSACTION_VERSION;
    }
    if (exchange.api() == ApiKey.TXN_OFFSET_COMMIT
        && (handshake == null || handshake.software == Software.KAFKA_PYTHON)) {
      return exchange.version() >= NEGOTIATED_TRANSACTION_VERSION;
    }
    return !mayBeKafkajs(exchange.connection()) || exchange.version() > KAFKAJS_TRANSACTION_VERSION;
  }

  /**
   * Returns whether the client repeats {@code commit} after its connection is closed. An unknown
   * one is assumed to, because it may keep an abandoned connection open, which a hold would take
   * for a live one.
   */
  private static boolean isCommitRetried(Exchange<?, ?> exchange, OffsetCommitRequest commit) {
    Handshake handshake = exchange.connection().attributes().attr(HANDSHAKE).get();
    if (handshake == null) {
      return hasKafkaPythonClientId(exchange);
    }
    return switch (handshake.software) {
      case JAVA, KAFKA_PYTHON, FRANZ_GO, OTHER -> true;
      case LIBRDKAFKA -> !commit.memberId().isEmpty();
      case SARAMA -> false;
      // No Java client sends both versions of kafkajs.
      case UNNAMED ->
          handshake.version != KAFKAJS_HANDSHAKE_VERSION
              || exchange.version() != KAFKAJS_COMMIT_VERSION;
    };
  }

  private static boolean isKafkaPython(Exchange<?, ?> exchange) {
    Handshake handshake = exchange.connection().attributes().attr(HANDSHAKE).get();
    return hasKafkaPythonClientId(exchange)
        || (handshake != null && handshake.software == Software.KAFKA_PYTHON);
  }

  private static boolean hasKafkaPythonClientId(Exchange<?, ?> exchange) {
    return Objects.requireNonNullElse(exchange.clientId(), "").startsWith("kafka-python-");
  }

  /** kafkajs sends no software name, and no ApiVersions when it reconnects. */
  private static boolean mayBeKafkajs(Connection connection) {
    Handshake handshake = connection.attributes().attr(HANDSHAKE).get();
    return handshake == null
        || (handshake.version == KAFKAJS_HANDSHAKE_VERSION && handshake.correlationId == 0);
  }

  /** Sarama and kafka-python can omit ApiVersions too, and send the batch headers of kafkajs. */
  private static boolean mayBeKafkajsProducer(Exchange<?, ?> exchange) {
    Handshake handshake = exchange.connection().attributes().attr(HANDSHAKE).get();
    // After a failed reconnection, kafkajs repeats its handshake with any correlation id.
    return (handshake == null || handshake.version == KAFKAJS_HANDSHAKE_VERSION)
        && !isSarama(exchange)
        && !hasKafkaPythonClientId(exchange);
  }

  /** Without ApiVersions, it recognizes only Sarama's default client id. */
  public static boolean isSarama(Exchange<?, ?> exchange) {
    Handshake handshake = exchange.connection().attributes().attr(HANDSHAKE).get();
    return "sarama".equals(exchange.clientId())
        || (handshake != null && handshake.software == Software.SARAMA);
  }

  /** With a custom software name, it is recognized by its Produce version and batch header. */
  private static boolean isFranzGo(Exchange<?, ?> exchange, ProduceRequest request) {
    if ("kgo".equals(exchange.clientId())) {
      return true;
    }
    Handshake handshake = exchange.connection().attributes().attr(HANDSHAKE).get();
    Software software = handshake == null ? findClientSoftware(exchange) : handshake.software;
    return (software == Software.FRANZ_GO
            || (software == Software.OTHER && exchange.version() >= FIRST_RENAMED_FRANZ_GO_VERSION))
        && hasBatchLeaderEpoch(request, -1);
  }

  /** With a custom software name, it is recognized by its batch header. */
  private static boolean isLibrdkafka(Exchange<?, ?> exchange, ProduceRequest request) {
    Handshake handshake = exchange.connection().attributes().attr(HANDSHAKE).get();
    return handshake != null
        && (handshake.software == Software.LIBRDKAFKA
            || (handshake.software == Software.OTHER && hasBatchLeaderEpoch(request, 0)));
  }

  /**
   * Whether a listing on {@code connection} may rest on an old broker list. The Java client reads a
   * new list for each listing, and so does kafkajs, which sends no software name.
   */
  public static boolean listsWithCachedBrokers(Connection connection) {
    Handshake handshake = connection.attributes().attr(HANDSHAKE).get();
    return handshake != null
        && handshake.software != Software.UNNAMED
        && handshake.software != Software.JAVA;
  }

  /** Whether the client's admin API sends every listing to all the brokers that it knows. */
  public static boolean listsFromAllBrokers(Connection connection) {
    Handshake handshake = connection.attributes().attr(HANDSHAKE).get();
    return handshake != null
        && (handshake.software == Software.JAVA || handshake.software == Software.LIBRDKAFKA);
  }

  /** Whether the first batch of {@code request}, before its append, has {@code leaderEpoch}. */
  private static boolean hasBatchLeaderEpoch(ProduceRequest request, int leaderEpoch) {
    for (ProduceRequest.Topic topic : request.topicData()) {
      for (ProduceRequest.Partition partition : topic.partitionData()) {
        // franz-go sends null records for a batch that has just failed.
        Records records = partition.records();
        if (records != null && records.sizeBytes() >= RecordBatch.HEADER_BYTES) {
          return records.toBuffer().getInt(RecordBatch.LEADER_EPOCH_INDEX) == leaderEpoch;
        }
      }
    }
    return false;
  }

  private static void recordClient(Exchange<?, ?> exchange, Software software) {
    if (software != Software.FRANZ_GO && software != Software.OTHER) {
      return;
    }
    var key = new ClientKey(exchange);
    synchronized (SOFTWARE_BY_CLIENT) {
      SOFTWARE_BY_CLIENT.put(key, software);
      if (SOFTWARE_BY_CLIENT.size() > MAX_CLIENT_COUNT) {
        SOFTWARE_BY_CLIENT.pollFirstEntry();
      }
    }
  }

  private static @Nullable Software findClientSoftware(Exchange<?, ?> exchange) {
    var key = new ClientKey(exchange);
    synchronized (SOFTWARE_BY_CLIENT) {
      return SOFTWARE_BY_CLIENT.get(key);
    }
  }

  private static Software classifySoftware(ApiVersionsRequest request) {
    String name = request.clientSoftwareName();
    if (name.startsWith("confluent-kafka-")
        || name.contains("rdkafka")
        || request.clientSoftwareVersion().contains("rdkafka")) {
      return Software.LIBRDKAFKA;
    }
    return switch (name) {
      case "apache-kafka-java" -> Software.JAVA;
      case "kafka-python" -> Software.KAFKA_PYTHON;
      case "sarama" -> Software.SARAMA;
      case "kgo" -> Software.FRANZ_GO;
      case "" -> Software.UNNAMED;
      default -> Software.OTHER;
    };
  }
}
