package io.towline.controller.balance.plan;

import io.towline.controller.balance.load.BrokerLoad;
import io.towline.controller.balance.load.Volumes;
import io.towline.metadata.Broker;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.balance.BrokerRole;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Numbers the brokers and the racks. All brokers without a rack share one. */
final class BrokerTable {
  final List<BrokerNode> all = new ArrayList<>();
  final List<BrokerNode> available = new ArrayList<>();

  /** How many brokers each rack retains once the evacuated ones are empty. */
  final int[] rackSizes;

  final boolean hasExemptBroker;

  private final Int2ObjectOpenHashMap<BrokerNode> nodesById = new Int2ObjectOpenHashMap<>();
  private final BrokerRole unregisteredRole;

  BrokerTable(PlanInput input) {
    unregisteredRole = input.unregisteredRole();
    hasExemptBroker = !input.exemptBrokerIds().isEmpty();
    var rackIndexes = new HashMap<String, Integer>();
    for (Broker broker : input.image().getBrokers()) {
      String rack = broker.getRackName();
      rackIndexes.putIfAbsent(rack, rackIndexes.size());
      var node =
          new BrokerNode(
              broker.id(),
              all.size(),
              Objects.requireNonNull(rackIndexes.get(rack)),
              input.roles().getOrDefault(broker.id(), BrokerRole.UNAVAILABLE),
              IncarnationIds.isFromTowline(broker.incarnationId()),
              input.exemptBrokerIds().contains(broker.id()));
      BrokerLoad load = input.loads().get(broker.id());
      if (load != null) {
        setSpace(node, load.volumes(), input.maxDiskPercent());
      }
      addNode(node);
    }
    rackSizes = new int[rackIndexes.size()];
    all.stream()
        .filter(node -> !node.role.isEvacuated())
        .forEach(node -> rackSizes[node.rackIndex]++);
    input.roles().entrySet().stream()
        .filter(entry -> !nodesById.containsKey((int) entry.getKey()))
        .sorted(Map.Entry.comparingByKey())
        .toList()
        .forEach(entry -> addUnregistered(entry.getKey(), entry.getValue()));
  }

  BrokerNode getOrAddNode(int brokerId) {
    BrokerNode node = nodesById.get(brokerId);
    return node == null ? addUnregistered(brokerId, unregisteredRole) : node;
  }

  /** A broker spreads replicas by their count, so the fullest volume limits every other one. */
  private static void setSpace(BrokerNode node, Volumes volumes, int percent) {
    node.volumeCount = volumes.countCandidates();
    node.headroomBytes = node.volumeCount * volumes.getMinHeadroomBytes(percent);
    node.reserveBytes =
        node.volumeCount * volumes.getMinHeadroomBytes(PlanInput.getEvacuationPercent(percent))
            - node.headroomBytes;
  }

  private BrokerNode addUnregistered(int brokerId, BrokerRole role) {
    return addNode(
        new BrokerNode(
            brokerId,
            all.size(),
            BrokerNode.NO_RACK,
            role.isEvacuated() ? role : BrokerRole.UNAVAILABLE,
            /* isTowline= */ false,
            /* isExempt= */ false));
  }

  private BrokerNode addNode(BrokerNode node) {
    all.add(node);
    nodesById.put(node.id, node);
    if (node.isAvailable()) {
      available.add(node);
    }
    return node;
  }
}
