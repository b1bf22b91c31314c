package io.towline.simulator.cluster;

import io.towline.broker.fetch.ConsumerConfirmations;
import io.towline.broker.fetch.FetchHandler;
import io.towline.broker.fetch.FetchOrigin;
import io.towline.broker.fetch.OffsetLookups;
import io.towline.broker.manager.DataPlane;
import io.towline.broker.produce.ProduceOrigin;
import io.towline.network.RequestMemory;
import io.towline.protocol.message.data.ListOffsetsRequest;
import io.towline.protocol.message.data.ProduceRequest;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.simulator.engine.Call;
import io.towline.simulator.quorum.ReplicaHost;
import java.util.function.Supplier;

/** Passes a simulated broker's Produce, Fetch and ListOffsets calls to its data plane. */
record DataPlaneHandlers(ProcessThread thread, Supplier<DataPlane> plane) {
  void registerHandlers(ReplicaHost host) {
    host.getServer()
        .addHandler(ProduceRequest.class, call -> thread.execute(() -> handleProduce(call)));
    host.getServer()
        .addHandler(FetchRequest.class, call -> thread.execute(() -> handleFetch(call)));
    host.getServer()
        .addHandler(
            ListOffsetsRequest.class, call -> thread.execute(() -> handleListOffsets(call)));
  }

  private void handleProduce(Call call) {
    var origin =
        new ProduceOrigin(
            Messages.CALLER,
            call.getVersion(),
            SimulatedBroker.LISTENER_NAME,
            thread,
            () -> {},
            RequestMemory.UNCOUNTED,
            task -> task.accept(thread),
            call::sendResponse);
    plane.get().getProduceHandler().handle((ProduceRequest) call.getRequest(), origin);
  }

  private void handleFetch(Call call) {
    var request = (FetchRequest) call.getRequest();
    FetchHandler handler = plane.get().getFetchHandler();
    handler.handle(
        request,
        new FetchOrigin(
            Messages.CALLER,
            call.getVersion(),
            SimulatedBroker.LISTENER_NAME,
            thread,
            new ConsumerConfirmations(),
            RequestMemory.UNCOUNTED,
            response -> call.sendResponse(Messages.copyResponse(request, response))));
    call.setNextRequestListener(
        () -> thread.execute(() -> handler.interruptPoll(request, Messages.CALLER)));
  }

  private void handleListOffsets(Call call) {
    new OffsetLookups(plane.get().getReplicas())
        .listOffsets(
            (ListOffsetsRequest) call.getRequest(),
            call.getVersion(),
            Messages.CALLER,
            thread,
            call::sendResponse);
  }
}
