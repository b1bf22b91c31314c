package io.towline.broker.replication;

import io.towline.broker.fetch.Fetches;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.network.RequestSender;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Records;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.recovery.RemoteCopy;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Reads one partition from another broker, whether that leads or follows it, for a repair. */
public record PeerCopy(Peers peers, Broker peer, PartitionId partitionId, boolean hasReliableGaps)
    implements RemoteCopy {
  private static final int MAX_BYTES = 1 << 20;
  private static final int TIMEOUT_MS = 5_000;

  /** Returns the replicas of {@code log} on the other live brokers. */
  public static List<RemoteCopy> findCopies(LocalBroker broker, Peers peers, PartitionLog log) {
    var id = new PartitionId(log.getTopicId(), log.getPartition());
    MetadataImage image = broker.getImage();
    Partition partition = image.getPartition(id.topicId(), id.index());
    var copies = new ArrayList<RemoteCopy>();
    for (int brokerId : partition == null ? BrokerIds.NONE : partition.replicas()) {
      Broker peer = image.getBroker(brokerId);
      if (brokerId != broker.getId() && peer != null && !peer.isFenced()) {
        boolean hasReliableGaps = broker.isInIsr(id, brokerId) && !broker.isStockBroker(brokerId);
        copies.add(new PeerCopy(peers, peer, id, hasReliableGaps));
      }
    }
    return copies;
  }

  @Override
  public ByteBuffer read(long offset) throws IOException {
    FetchResponse response;
    try {
      response = sendFetch(offset).join();
    } catch (CompletionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    }
    FetchResponse.Partition result =
        Fetches.findPartition(response)
            .orElseThrow(() -> new IOException("the Fetch response lists no partition"));
    if (result.errorCode() != ErrorCode.NONE.code()) {
      throw new IOException("the Fetch failed with " + ErrorCode.forCode(result.errorCode()));
    }
    return Objects.requireNonNullElse(result.records(), Records.EMPTY).toBuffer();
  }

  @Override
  public String toString() {
    return "broker " + peer.id();
  }

  /** Fetches from {@code offset} on a connection of its own. */
  public CompletableFuture<FetchResponse> sendFetch(long offset) {
    FetchRequest.Partition position =
        new FetchRequestBuilder.Partition()
            .setPartition(partitionId.index())
            .setFetchOffset(offset)
            .setPartitionMaxBytes(MAX_BYTES)
            .build();
    FetchRequest request =
        Fetches.createRequest(FetchRequest.ANY_REPLICA_READER_ID, partitionId, position);
    RequestSender sender = peers.connect(peer);
    return sender == null
        ? CompletableFuture.failedFuture(
            new IOException("it has registered no inter-broker listener"))
        : sender.send(request, Fetches.VERSIONS, TIMEOUT_MS).whenComplete((_, _) -> sender.close());
  }
}
