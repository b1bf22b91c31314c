package io.towline.protocol.extension;

import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The sender of an anonymous quorum probe and the generation of its directory. They travel in the
 * fields that a named probe uses for its {@link HealthReport}.
 *
 * @param address the sender's unresolved address, or null if the probe omits it
 */
public record GenerationReport(
    int senderId, Uuid directoryId, long generation, @Nullable InetSocketAddress address) {
  /** Far above any time in milliseconds, and low enough that no increment overflows. */
  private static final long MAX_GENERATION = 1L << 56;

  private static final Pattern ADDRESS = Pattern.compile("([\\w.:%-]{1,255}):(\\d{1,5})");
  private static final int MAX_PORT = 65_535;

  /** Returns null if {@code probe} has no valid report. */
  public static @Nullable GenerationReport read(FetchRequest probe) {
    if (probe.topics().size() != 1 || probe.topics().getFirst().partitions().size() != 1) {
      return null;
    }
    FetchRequest.Partition partition = probe.topics().getFirst().partitions().getFirst();
    long generation = partition.logStartOffset();
    return partition.partitionMaxBytes() < 0 || generation < 0 || generation > MAX_GENERATION
        ? null
        : new GenerationReport(
            partition.partitionMaxBytes(),
            partition.replicaDirectoryId(),
            generation,
            parseAddress(probe.rackId()));
  }

  /** Returns {@code probe}, which has exactly one partition, with this report. */
  public FetchRequest encode(FetchRequest probe) {
    FetchRequest.Topic topic = probe.topics().getFirst();
    FetchRequest.Partition partition =
        new FetchRequestBuilder.Partition(topic.partitions().getFirst())
            .setPartitionMaxBytes(senderId)
            .setReplicaDirectoryId(directoryId)
            .setLogStartOffset(generation)
            .build();
    return new FetchRequestBuilder(probe)
        .setTopics(
            List.of(new FetchRequest.Topic(topic.topic(), topic.topicId(), List.of(partition))))
        .setRackId(address == null ? "" : address.getHostString() + ":" + address.getPort())
        .build();
  }

  private static @Nullable InetSocketAddress parseAddress(String text) {
    Matcher matcher = ADDRESS.matcher(text);
    int port = matcher.matches() ? Integer.parseInt(matcher.group(2)) : 0;
    return port > 0 && port <= MAX_PORT
        ? InetSocketAddress.createUnresolved(matcher.group(1), port)
        : null;
  }
}
