package io.towline.simulator.cluster;

import io.towline.protocol.Api;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.data.InitProducerIdRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.transaction.AddOffsetsToTxnRequest;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.message.transaction.EndTxnRequest;
import io.towline.protocol.message.transaction.TxnOffsetCommitRequest;
import io.towline.simulator.engine.Connection;
import io.towline.simulator.quorum.QuorumNode;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one producer whose transactions share an epoch. It has one for each broker,
 * which it replaces after a timeout, and uses the request versions of {@code transaction.version}
 * 1.
 */
final class SharedEpochConnections implements TransactionClients.Transport {
  private static final Map<Class<?>, Integer> MAX_VERSIONS =
      Map.of(
          InitProducerIdRequest.class, 4,
          AddPartitionsToTxnRequest.class, 3,
          AddOffsetsToTxnRequest.class, 3,
          ProduceRequest.class, 11,
          TxnOffsetCommitRequest.class, 4,
          EndTxnRequest.class, 4);

  private final SimulatedCluster cluster;
  private final Map<Integer, Connection> connectionsByBroker = new HashMap<>();

  SharedEpochConnections(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public <R extends Response> void sendRequest(
      QuorumNode node, Request<R> request, Consumer<@Nullable R> responseListener) {
    short version = getMaxVersion(request);
    connectionsByBroker
        .computeIfAbsent(node.getId(), _ -> openConnection(node))
        .send(
            Messages.copyRequest(request, version),
            SimulatedCluster.CLIENT_TIMEOUT_MS,
            response -> responseListener.accept(Messages.copyResponse(request, response, version)),
            _ -> responseListener.accept(null));
  }

  private Connection openConnection(QuorumNode node) {
    Connection connection = cluster.connectClient(node);
    connection.setVersionLimit(SharedEpochConnections::getMaxVersion);
    return connection;
  }

  private static <R extends Response> short getMaxVersion(Request<R> request) {
    return MAX_VERSIONS
        .getOrDefault(request.getClass(), (int) Api.forRequest(request).maxVersion())
        .shortValue();
  }
}
