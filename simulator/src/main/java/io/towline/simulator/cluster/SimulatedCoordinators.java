package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.netty.util.DefaultAttributeMap;
import io.towline.broker.coordinator.CoordinatorLookup;
import io.towline.broker.coordinator.CoordinatorThread;
import io.towline.broker.forward.Forwarder;
import io.towline.broker.group.GroupApis;
import io.towline.broker.manager.DataPlane;
import io.towline.broker.produce.ProducerIdAllocator;
import io.towline.broker.transaction.BrokerClusterAccess;
import io.towline.broker.transaction.TransactionApis;
import io.towline.config.Config;
import io.towline.config.resource.MemoryPool;
import io.towline.network.ApiRegistry;
import io.towline.network.Exchange;
import io.towline.node.ControllerChannel;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.data.InitProducerIdRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.transaction.AddOffsetsToTxnRequest;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.message.transaction.EndTxnRequest;
import io.towline.protocol.message.transaction.TxnOffsetCommitRequest;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.simulator.engine.Call;
import io.towline.simulator.quorum.ReplicaHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Runs the production transaction and group coordinators in a simulated broker. */
final class SimulatedCoordinators implements ApiRegistry {
  private final ProcessThread thread;
  private final Map<Class<?>, Consumer<Call>> handlers = new HashMap<>();
  private final Map<Object, SocketConnection> connectionsBySocket = new HashMap<>();

  /** Requests wait on {@code thread}, whose first task must call {@link #startCoordinators}. */
  SimulatedCoordinators(ReplicaHost host, ProcessThread thread) {
    this.thread = thread;
    for (var type :
        List.of(
            InitProducerIdRequest.class,
            AddPartitionsToTxnRequest.class,
            AddOffsetsToTxnRequest.class,
            EndTxnRequest.class,
            WriteTxnMarkersRequest.class,
            TxnOffsetCommitRequest.class,
            OffsetFetchRequest.class)) {
      host.getServer()
          .addHandler(
              type, call -> thread.execute(() -> requireNonNull(handlers.get(type)).accept(call)));
    }
  }

  void startCoordinators(
      Config config,
      DataPlane plane,
      CoordinatorThread environment,
      ControllerChannel controller,
      Forwarder forwarder) {
    var producerIds = new ProducerIdAllocator(plane.getReplicas().getBroker(), controller);
    var clusterAccess =
        new BrokerClusterAccess(plane, environment, producerIds, forwarder::queryHighWatermark);
    plane
        .getProduceHandler()
        .setDeletedTopicCheck(clusterAccess.createDeletedTopicCheck(environment));
    var transactions =
        new TransactionApis(
            config, environment, new MemoryPool(Long.MAX_VALUE), plane, clusterAccess);
    // The scenario creates the coordinators' topics.
    transactions.registerApis(
        this, producerIds, new CoordinatorLookup(config, environment.images(), plane, _ -> {}));
    new GroupApis(
            config,
            environment,
            new MemoryPool(Long.MAX_VALUE),
            plane,
            transactions.getVerifier(),
            clusterAccess,
            forwarder::waitForCommitted)
        .registerApis(this);
    register(
        WriteTxnMarkersRequest.class,
        exchange -> plane.getMarkerHandler().handle(exchange, thread));
  }

  @Override
  public <Q extends Request<R>, R extends Response> void register(
      Class<Q> requestType, Consumer<Exchange<Q, R>> handler) {
    handlers.put(
        requestType,
        call ->
            handler.accept(
                new SimulatedExchange<>(
                    requestType.cast(call.getRequest()),
                    call,
                    connectionsBySocket.computeIfAbsent(
                        call.getSocket(),
                        _ ->
                            new SocketConnection(
                                call.getOpenTimeMs(), new DefaultAttributeMap())))));
  }
}
