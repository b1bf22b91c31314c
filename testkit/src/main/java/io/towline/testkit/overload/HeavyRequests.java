package io.towline.testkit.overload;

import io.towline.protocol.Api;
import io.towline.protocol.Records;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.WireWriter;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.PatternType;
import io.towline.protocol.acl.PermissionType;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.admin.CreateAclsRequest;
import io.towline.protocol.message.admin.DeleteAclsRequest;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.record.Compression;
import io.towline.protocol.record.RecordBatchBuilder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Builds requests that cost a node far more than their sender. */
public final class HeavyRequests {
  /** The last version of Produce and of Fetch that names topics. */
  public static final int TOPIC_NAME_VERSION = 12;

  private static final byte BROKER_RESOURCE_TYPE = 4;
  private static final int TIMEOUT_MS = 60_000;

  private HeavyRequests() {}

  /** Returns {@code request} with its size prefix and header. */
  public static <R extends Response> byte[] encodeFrame(Request<R> request, int version) {
    var writer = new WireWriter();
    writer.writeInt(0);
    Api.forRequest(request).writeRequest(writer, (short) version, 0, "overload", request);
    writer.setInt(0, writer.sizeBytes() - Integer.BYTES);
    byte[] frame = new byte[writer.sizeBytes()];
    writer.toBuffer().get(frame);
    return frame;
  }

  /** Returns the first {@code sentBytes} of a frame that declares {@code declaredBytes}. */
  public static byte[] createPartialFrame(int declaredBytes, int sentBytes) {
    return Arrays.copyOf(
        ByteBuffer.allocate(Integer.BYTES).putInt(declaredBytes).array(), sentBytes);
  }

  /** Returns a batch of one record whose value is {@code valueBytes} zeros. */
  public static ByteBuffer createBatch(Compression compression, int valueBytes) {
    return new RecordBatchBuilder()
        .setCompression(compression)
        .append(System.currentTimeMillis(), null, ByteBuffer.allocate(valueBytes))
        .build(0, -1);
  }

  /** Returns a small batch with the first sequence of {@code producerId}. */
  public static ByteBuffer createFirstBatch(long producerId) {
    return new RecordBatchBuilder()
        .setProducer(producerId, (short) 0, 0)
        .append(System.currentTimeMillis(), null, ByteBuffer.allocate(10))
        .build(0, -1);
  }

  /** Returns an {@code acks=all} request that sends batch N to partition N modulo the count. */
  public static ProduceRequest createProduce(
      String topic, int partitionCount, List<ByteBuffer> batches) {
    List<ProduceRequest.Partition> partitions =
        IntStream.range(0, batches.size())
            .mapToObj(index ->
                new ProduceRequest.Partition(
                    index % partitionCount, new Records.Memory(batches.get(index))))
            .toList();
    return new ProduceRequest(
        null,
        (short) -1,
        TIMEOUT_MS,
        List.of(new ProduceRequest.Topic(topic, Uuid.ZERO, partitions)));
  }

  /** Returns a consumer's Fetch of all of partition 0. */
  public static FetchRequest createFullFetch(String topic) {
    FetchRequest.Partition partition =
        new FetchRequestBuilder.Partition().setPartitionMaxBytes(Integer.MAX_VALUE).build();
    return new FetchRequestBuilder()
        .setTopics(List.of(new FetchRequest.Topic(topic, Uuid.ZERO, List.of(partition))))
        .build();
  }

  public static DescribeConfigsRequest createRepeatedDescribeConfigs(int nodeId, int count) {
    var resource =
        new DescribeConfigsRequest.Resource(BROKER_RESOURCE_TYPE, Integer.toString(nodeId), null);
    return new DescribeConfigsRequest(Collections.nCopies(count, resource), true, true);
  }

  /** Returns a request for one ACL on each of {@code count} topics. */
  public static CreateAclsRequest createAcls(int firstIndex, int count) {
    return new CreateAclsRequest(
        IntStream.range(firstIndex, firstIndex + count)
            .mapToObj(index ->
                new CreateAclsRequest.Creation(
                    ResourceType.TOPIC.code(),
                    "acl-" + index,
                    PatternType.LITERAL.code(),
                    "User:reader",
                    "*",
                    AclOperation.READ.code(),
                    PermissionType.ALLOW.code()))
            .toList());
  }

  /** Returns a request with {@code filterCount} filters that each match every ACL. */
  public static DeleteAclsRequest createOverlappingDeleteAcls(int filterCount) {
    var filter =
        new DeleteAclsRequest.Filter(
            ResourceType.ANY.code(),
            null,
            PatternType.ANY.code(),
            null,
            null,
            AclOperation.ANY.code(),
            PermissionType.ANY.code());
    return new DeleteAclsRequest(Collections.nCopies(filterCount, filter));
  }
}
