package io.towline.broker.manager;

import static java.util.Objects.requireNonNull;

import io.netty.util.AttributeKey;
import io.towline.broker.directory.DataDirectory;
import io.towline.broker.directory.LogDirectories;
import io.towline.broker.directory.LogDirsHandler;
import io.towline.broker.fetch.ConsumerConfirmations;
import io.towline.broker.fetch.FetchHandler;
import io.towline.broker.fetch.FetchOrigin;
import io.towline.broker.fetch.OffsetLookups;
import io.towline.network.ApiRegistry;
import io.towline.network.Exchange;
import io.towline.node.relay.MetadataRelay;
import io.towline.protocol.extension.FetchKind;
import io.towline.protocol.message.data.AlterReplicaLogDirsRequest;
import io.towline.protocol.message.data.DeleteRecordsRequest;
import io.towline.protocol.message.data.DeleteRecordsResponse;
import io.towline.protocol.message.data.DescribeLogDirsRequest;
import io.towline.protocol.message.data.DescribeProducersRequest;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import java.io.IOException;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the requests for a broker's partitions to its {@link DataPlane}. */
public final class DataPlaneApis {
  private static final AttributeKey<ConsumerConfirmations> CONFIRMATIONS =
      AttributeKey.valueOf(DataPlaneApis.class, "confirmations");
  private static final Logger LOG = LoggerFactory.getLogger(DataPlaneApis.class);

  private final DataPlane plane;
  private final LogDirectories directories;
  private final Executor clientDiskExecutor;
  private final MetadataRelay metadataRelay;

  public DataPlaneApis(
      DataPlane plane,
      LogDirectories directories,
      Executor clientDiskExecutor,
      MetadataRelay metadataRelay) {
    this.metadataRelay = metadataRelay;
    this.plane = plane;
    this.directories = directories;
    this.clientDiskExecutor = clientDiskExecutor;
  }

  public void registerApis(ApiRegistry registry) {
    var lookups = new OffsetLookups(plane.getReplicas());
    var admin = new ReplicaAdmin(plane.getReplicas());
    LogDirsHandler logDirs = plane.createLogDirsHandler();
    registry.register(ProduceRequest.class, new ProduceEndpoint(plane.getProduceHandler())::handle);
    registry.register(FetchRequest.class, this::handleFetch);
    registry.register(
        WriteTxnMarkersRequest.class,
        exchange -> plane.getMarkerHandler().handle(exchange, exchange.scheduler()));

    registry.register(
        ListOffsetsRequest.class,
        exchange -> {
          Executor executor =
              OffsetLookups.needsDisk(exchange.request())
                  ? clientDiskExecutor
                  : exchange.scheduler();
          lookups.listOffsets(
              exchange.request(),
              exchange.version(),
              exchange.caller(),
              executor,
              exchange::sendResponse);
        });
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
                response ->
                    clientDiskExecutor.execute(() -> respondOnceDurable(exchange, response))));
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

  /** Keeps a crash from bringing back records whose deletion was acknowledged. */
  private void respondOnceDurable(
      Exchange<DeleteRecordsRequest, DeleteRecordsResponse> exchange,
      DeleteRecordsResponse response) {
    try {
      for (DataDirectory directory : directories.getOnline()) {
        requireNonNull(directory.store()).commit();
      }
      exchange.sendResponse(response);
    } catch (IOException e) {
      LOG.warn("Cannot confirm a DeleteRecords request: {}", e.toString());
      exchange.closeConnection();
    }
  }
}
