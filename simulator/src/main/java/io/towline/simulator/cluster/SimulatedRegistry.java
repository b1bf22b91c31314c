package io.towline.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.network.ApiRegistry;
import io.towline.network.Exchange;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.cluster.AlterPartitionRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.data.DeleteRecordsRequest;
import io.towline.protocol.message.data.DescribeLogDirsRequest;
import io.towline.protocol.message.data.InitProducerIdRequest;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.OffsetForLeaderEpochRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.group.ConsumerGroupHeartbeatRequest;
import io.towline.protocol.message.group.DeleteGroupsRequest;
import io.towline.protocol.message.group.ListGroupsRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.share.AlterShareGroupOffsetsRequest;
import io.towline.protocol.message.share.DeleteShareGroupOffsetsRequest;
import io.towline.protocol.message.share.DeleteShareGroupStateRequest;
import io.towline.protocol.message.share.DescribeShareGroupOffsetsRequest;
import io.towline.protocol.message.share.InitializeShareGroupStateRequest;
import io.towline.protocol.message.share.ReadShareGroupStateRequest;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryRequest;
import io.towline.protocol.message.share.ShareAcknowledgeRequest;
import io.towline.protocol.message.share.ShareFetchRequest;
import io.towline.protocol.message.share.ShareGroupHeartbeatRequest;
import io.towline.protocol.message.share.WriteShareGroupStateRequest;
import io.towline.protocol.message.streams.StreamsGroupHeartbeatRequest;
import io.towline.protocol.message.transaction.AddOffsetsToTxnRequest;
import io.towline.protocol.message.transaction.AddPartitionsToTxnRequest;
import io.towline.protocol.message.transaction.EndTxnRequest;
import io.towline.protocol.message.transaction.ListTransactionsRequest;
import io.towline.protocol.message.transaction.TxnOffsetCommitRequest;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.simulator.engine.Call;
import io.towline.simulator.quorum.ReplicaHost;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Passes a simulated broker's calls to production's handlers. */
final class SimulatedRegistry implements ApiRegistry {
  private final ProcessThread thread;
  private final Map<Class<?>, Consumer<Call>> handlers = new HashMap<>();
  private final Map<Object, SocketConnection> connectionsBySocket = new HashMap<>();

  /** Requests wait on {@code thread}, whose first task must register their handlers. */
  SimulatedRegistry(ReplicaHost host, ProcessThread thread) {
    this.thread = thread;
    for (var type :
        List.of(
            ProduceRequest.class,
            FetchRequest.class,
            ListOffsetsRequest.class,
            OffsetForLeaderEpochRequest.class,
            DeleteRecordsRequest.class,
            DescribeLogDirsRequest.class,
            ListGroupsRequest.class,
            ListTransactionsRequest.class,
            InitProducerIdRequest.class,
            AddPartitionsToTxnRequest.class,
            AddOffsetsToTxnRequest.class,
            EndTxnRequest.class,
            WriteTxnMarkersRequest.class,
            TxnOffsetCommitRequest.class,
            BrokerHeartbeatRequest.class,
            AlterPartitionRequest.class,
            OffsetFetchRequest.class,
            ShareGroupHeartbeatRequest.class,
            ShareFetchRequest.class,
            ShareAcknowledgeRequest.class,
            DeleteShareGroupOffsetsRequest.class,
            DeleteShareGroupStateRequest.class,
            DeleteGroupsRequest.class,
            ConsumerGroupHeartbeatRequest.class,
            StreamsGroupHeartbeatRequest.class,
            AlterShareGroupOffsetsRequest.class,
            DescribeShareGroupOffsetsRequest.class,
            InitializeShareGroupStateRequest.class,
            ReadShareGroupStateRequest.class,
            WriteShareGroupStateRequest.class,
            ReadShareGroupStateSummaryRequest.class)) {
      host.getServer()
          .addHandler(
              type, call -> thread.execute(() -> requireNonNull(handlers.get(type)).accept(call)));
    }
  }

  @Override
  public <Q extends Request<R>, R extends Response> void register(
      Class<Q> requestType, Consumer<Exchange<Q, R>> handler) {
    handlers.put(
        requestType,
        call -> {
          SocketConnection connection =
              connectionsBySocket.computeIfAbsent(
                  call.getSocket(), _ -> new SocketConnection(call, thread));
          connection.setCurrentCall(call);
          handler.accept(
              new SimulatedExchange<>(
                  requestType.cast(call.getRequest()), call, connection, thread));
        });
  }
}
