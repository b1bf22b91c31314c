package io.towline.server.client;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.client.MetadataRequest;
import io.towline.protocol.message.client.MetadataResponse;
import io.towline.protocol.message.data.InitProducerIdRequestBuilder;
import io.towline.protocol.message.data.InitProducerIdResponse;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.record.RecordBatch;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;

/**
 * The few producer, consumer and admin operations that {@code up} and {@code demo} need. Each call
 * makes one attempt.
 */
public final class BrokerClient implements AutoCloseable {
  private static final int TIMEOUT_MS = 4000;
  private static final int MAX_FETCH_BYTES = 4 << 20;
  private static final short ACKS_ALL = -1;

  /** A partition and the broker that leads it. */
  public record PartitionLeader(
      String topicName, Uuid topicId, int index, int leaderId, InetSocketAddress address) {}

  private final ToolClient client = ToolClient.openPlaintext();
  private final List<InetSocketAddress> brokers;
  private int nextBrokerIndex;

  public BrokerClient(List<InetSocketAddress> brokers) {
    this.brokers = brokers;
  }

  /** Returns how many live brokers the next broker in rotation knows. */
  public int countLiveBrokers() throws IOException {
    return sendToNextBroker(new MetadataRequest(List.of(), false, false, false)).brokers().size();
  }

  /** Creates a topic with the default replication factor, unless it exists. */
  public Uuid createTopic(String name, int partitionCount) throws IOException {
    var topic =
        new CreateTopicsRequest.Topic(name, partitionCount, (short) -1, List.of(), List.of());
    var result =
        sendToNextBroker(new CreateTopicsRequest(List.of(topic), TIMEOUT_MS, false))
            .topics()
            .getFirst();
    if (result.errorCode() != ErrorCode.TOPIC_ALREADY_EXISTS.code()) {
      RequestException.requireSuccess("CreateTopics", result.errorCode());
    }
    return result.topicId();
  }

  public PartitionLeader findLeader(String topicName, int index) throws IOException {
    MetadataResponse response =
        sendToNextBroker(
            new MetadataRequest(
                List.of(new MetadataRequest.Topic(Uuid.ZERO, topicName)), false, false, false));
    var topic = response.topics().getFirst();
    return topic.partitions().stream()
        .filter(partition -> partition.partitionIndex() == index)
        .flatMap(partition ->
            response.brokers().stream().filter(broker -> broker.nodeId() == partition.leaderId()))
        .map(broker ->
            new PartitionLeader(
                topicName,
                topic.topicId(),
                index,
                broker.nodeId(),
                InetSocketAddress.createUnresolved(broker.host(), broker.port())))
        .findFirst()
        .orElseThrow(() -> new RequestException("%s-%d has no leader".formatted(topicName, index)));
  }

  public InitProducerIdResponse initProducerId() throws IOException {
    InitProducerIdResponse response =
        sendToNextBroker(new InitProducerIdRequestBuilder().setTransactionalId(null).build());
    RequestException.requireSuccess("InitProducerId", response.errorCode());
    return response;
  }

  /** Appends {@code batch} with {@code acks=all}, and returns its base offset. */
  public long produce(PartitionLeader partition, ByteBuffer batch) throws IOException {
    var topic =
        new ProduceRequest.Topic(
            partition.topicName(),
            partition.topicId(),
            List.of(new ProduceRequest.Partition(partition.index(), new Records.Memory(batch))));
    var result =
        client
            .send(
                partition.address(), new ProduceRequest(null, ACKS_ALL, TIMEOUT_MS, List.of(topic)))
            .responses()
            .getFirst()
            .partitionResponses()
            .getFirst();
    RequestException.requireSuccess("Produce", result.errorCode());
    return result.baseOffset();
  }

  /** Returns the committed batches from {@code offset}; none if it is the end of the log. */
  public List<RecordBatch> fetch(PartitionLeader partition, long offset) throws IOException {
    var target =
        new FetchRequestBuilder.Partition()
            .setPartition(partition.index())
            .setFetchOffset(offset)
            .setPartitionMaxBytes(MAX_FETCH_BYTES)
            .build();
    FetchResponse response =
        client.send(
            partition.address(),
            new FetchRequestBuilder()
                .setTopics(
                    List.of(
                        new FetchRequest.Topic(
                            partition.topicName(), partition.topicId(), List.of(target))))
                .build());
    RequestException.requireSuccess("Fetch", response.errorCode());
    var result = response.responses().getFirst().partitions().getFirst();
    RequestException.requireSuccess("Fetch", result.errorCode());
    return RecordBatch.split(
        Objects.requireNonNullElse(result.records(), Records.EMPTY).toBuffer());
  }

  private <R extends Response> R sendToNextBroker(Request<R> request) throws IOException {
    nextBrokerIndex = (nextBrokerIndex + 1) % brokers.size();
    return client.send(brokers.get(nextBrokerIndex), request);
  }

  @Override
  public void close() {
    client.close();
  }
}
