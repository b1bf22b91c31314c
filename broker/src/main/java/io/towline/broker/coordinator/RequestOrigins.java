package io.towline.broker.coordinator;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.netty.util.AttributeKey;
import io.towline.coordinator.shard.RequestOrder;
import io.towline.coordinator.shard.SenderConnection;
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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Describes a request's connection and client to a coordinator's {@link RequestOrder}.
 * journal/decisions/coordinators/delayed-requests.md lists what each client does.
 */
public final class RequestOrigins {
  private static final AttributeKey<SenderConnection> CONNECTION =
      AttributeKey.valueOf(RequestOrigins.class, "connection");
  private static final AttributeKey<Handshake> HANDSHAKE =
      AttributeKey.valueOf(RequestOrigins.class, "handshake");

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

  private RequestOrigins() {}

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

  /** Must be called by the handler of {@code exchange}. */
  public static RequestOrder.Origin createOrigin(Exchange<?, ?> exchange, Object sender) {
    Connection connection = exchange.connection();
    Handshake handshake = connection.attributes().attr(HANDSHAKE).get();
    int firstCorrelationId =
        handshake != null && handshake.software == Software.LIBRDKAFKA
            ? handshake.correlationId
            : SenderConnection.NO_CORRELATION_ID;
    SenderConnection senderConnection =
        connection.getOrCreateAttribute(
            CONNECTION,
            () ->
                new SenderConnection(
                    connection.getOpenTimeMs(),
                    firstCorrelationId,
                    connection::isOpen,
                    connection::close));
    if (handshake != null
        && handshake.software == Software.LIBRDKAFKA
        && exchange.api() == ApiKey.OFFSET_COMMIT) {
      // It allows a million requests in flight.
      connection.readAhead(senderConnection::recordPipelining);
    }
    return new RequestOrder.Origin(
        sender,
        senderConnection,
        exchange.api(),
        exchange.correlationId(),
        isRetried(exchange),
        handshake == null
            && (exchange.api() == ApiKey.OFFSET_COMMIT
                || exchange.version() < NEGOTIATED_TRANSACTION_VERSION));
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

  public static boolean isKafkaPython(Exchange<?, ?> exchange) {
    Handshake handshake = exchange.connection().attributes().attr(HANDSHAKE).get();
    return hasKafkaPythonClientId(exchange)
        || (handshake != null && handshake.software == Software.KAFKA_PYTHON);
  }

  private static boolean hasKafkaPythonClientId(Exchange<?, ?> exchange) {
    return Objects.requireNonNullElse(exchange.clientId(), "").startsWith("kafka-python-");
  }

  /** kafkajs sends no software name, and no ApiVersions when it reconnects. */
  public static boolean mayBeKafkajs(Connection connection) {
    Handshake handshake = connection.attributes().attr(HANDSHAKE).get();
    return handshake == null
        || (handshake.version == KAFKAJS_HANDSHAKE_VERSION && handshake.correlationId == 0);
  }

  /** Sarama and kafka-python can omit ApiVersions too, and send the batch headers of kafkajs. */
  public static boolean mayBeKafkajsProducer(Exchange<?, ?> exchange) {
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
  public static boolean isFranzGo(Exchange<ProduceRequest, ?> exchange) {
    if ("kgo".equals(exchange.clientId())) {
      return true;
    }
    Handshake handshake = exchange.connection().attributes().attr(HANDSHAKE).get();
    Software software = handshake == null ? findClientSoftware(exchange) : handshake.software;
    return (software == Software.FRANZ_GO
            || (software == Software.OTHER && exchange.version() >= FIRST_RENAMED_FRANZ_GO_VERSION))
        && hasBatchLeaderEpoch(exchange.request(), -1);
  }

  /** With a custom software name, it is recognized by its batch header. */
  public static boolean isLibrdkafka(Exchange<ProduceRequest, ?> exchange) {
    Handshake handshake = exchange.connection().attributes().attr(HANDSHAKE).get();
    return handshake != null
        && (handshake.software == Software.LIBRDKAFKA
            || (handshake.software == Software.OTHER
                && hasBatchLeaderEpoch(exchange.request(), 0)));
  }

  public static boolean isJavaOrLibrdkafka(Connection connection) {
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
