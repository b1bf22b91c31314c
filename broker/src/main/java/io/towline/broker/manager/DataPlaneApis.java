package io.towline.broker.manager;

import io.netty.util.AttributeKey;
import io.towline.broker.directory.LogDirsHandler;
import io.towline.broker.fetch.ConsumerConfirmations;
import io.towline.broker.fetch.FetchHandler;
import io.towline.broker.fetch.FetchOrigin;
import io.towline.broker.fetch.OffsetLookups;
import io.towline.broker.partition.DiskExecutor;
import io.towline.network.ApiRegistry;
import io.towline.network.Exchange;
import io.towline.node.relay.MetadataRelay;
import io.towline.protocol.extension.FetchKind;
import io.towline.protocol.message.data.AlterReplicaLogDirsRequest;
import io.towline.protocol.message.data.DeleteRecordsRequest;
import io.towline.protocol.message.data.DescribeLogDirsRequest;
import io.towline.protocol.message.data.DescribeProducersRequest;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;

/** Connects the requests for a broker's partitions to its {@link DataPlane}. */
public final class DataPlaneApis {
  private static final AttributeKey<ConsumerConfirmations> CONFIRMATIONS =
      AttributeKey.valueOf(DataPlaneApis.class, "confirmations");

  private final DataPlane plane;
  private final DiskExecutor clientDiskExecutor;
  private final MetadataRelay metadataRelay;

  public DataPlaneApis(
      DataPlane plane, DiskExecutor clientDiskExecutor, MetadataRelay metadataRelay) {
    this.metadataRelay = metadataRelay;
    this.plane = plane;
    this.clientDiskExecutor = clientDiskExecutor;
  }

  public void registerApis(ApiRegistry registry) {
    var lookups = new OffsetLookups(plane.getReplicas(), clientDiskExecutor);
    var admin = new ReplicaAdmin(plane.getReplicas());
    LogDirsHandler logDirs = plane.createLogDirsHandler();
    registry.register(ProduceRequest.class, new ProduceEndpoint(plane.getProduceHandler())::handle);
    registry.register(FetchRequest.class, this::handleFetch);
    registry.register(
        WriteTxnMarkersRequest.class,
        exchange -> plane.getMarkerHandler().handle(exchange, exchange.scheduler()));

    registry.register(
        ListOffsetsRequest.class,
        exchange ->
            lookups.listOffsets(
                exchange.request(),
                exchange.version(),
                exchange.caller(),
                exchange.scheduler(),
                exchange::sendResponse));
    registry.register(
        OffsetForLeaderEpochRequest.class,
        exchange ->
            lookups.findEpochEnds(
                exchange.request(),
                exchange.caller(),
                exchange.scheduler(),
                exchange::sendResponse));

    registry.register(
        DeleteRecordsRequest.class,
        exchange ->
            admin.deleteRecords(
                exchange.request(),
                exchange.caller(),
                exchange.scheduler(),
                exchange::sendResponse));
    registry.register(
        DescribeLogDirsRequest.class,
        exchange ->
            clientDiskExecutor.execute(() ->
                exchange.sendResponse(logDirs.describe(exchange.request(), exchange.caller()))));
    registry.register(
        AlterReplicaLogDirsRequest.class,
        exchange ->
            exchange.sendResponse(
                logDirs.alterReplicaLogDirs(exchange.request(), exchange.caller())));
    registry.register(
        DescribeProducersRequest.class,
        exchange ->
            admin.describeProducers(
                exchange.request(),
                exchange.caller(),
                exchange.scheduler(),
                exchange::sendResponse));
  }

  private void handleFetch(Exchange<FetchRequest, FetchResponse> exchange) {
    if (FetchKind.read(exchange.request()) != FetchKind.REPLICA) {
      metadataRelay.handleFetch(exchange);
      return;
    }
    var fetcher =
        new FetchOrigin(
            exchange.caller(),
            exchange.version(),
            exchange.listenerName(),
            exchange.scheduler(),
            exchange.connection().getOrCreateAttribute(CONFIRMATIONS, ConsumerConfirmations::new),
            exchange.memory(),
            exchange::sendResponse);
    FetchHandler handler = plane.getFetchHandler();
    if (exchange.request().getSenderId() >= 0) {
      exchange
          .connection()
          .setNextRequestListener(
              () -> handler.interruptPoll(exchange.request(), exchange.caller()));
    }
    handler.handle(exchange.request(), fetcher);
  }
}
