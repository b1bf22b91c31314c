package io.towline.node.relay;

import io.towline.metadata.Broker;
import io.towline.metadata.Cluster;
import io.towline.metadata.collection.IntTrie;
import io.towline.protocol.extension.RelayLevel;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The relays of each broker, as a pure function of the registered brokers. Immutable.
 *
 * <p>Its members are the active brokers with a {@link RelayLevel}. Rendezvous hashing chooses the
 * relays of each rack and assigns the children, so that one registration moves few other brokers.
 * Nodes with different images may disagree, so no safety property may depend on it.
 */
public final class RelayTopology {
  public static final RelayTopology EMPTY = new RelayTopology(IntTrie.createEmpty());

  /** With fewer brokers, the leader serves them all sooner than through two more hops. */
  static final int MIN_AUTO_BROKER_COUNT = 50;

  static final int BROKERS_PER_RELAY = 16;

  /** Each child needs a second relay. */
  private static final int MIN_RELAY_COUNT = 2;

  /** Smaller racks share relays, or else most of their brokers would be relays. */
  private static final int MIN_RACK_SIZE = BROKERS_PER_RELAY / 2;

  private static final String SHARED_RACK = "";

  /** The latest result, which all users in the process share. */
  private static volatile RelayTopology latest = EMPTY;

  private final IntTrie<Broker> brokers;
  private final Map<Integer, List<Broker>> relaysByBrokerId = new HashMap<>();

  private RelayTopology(IntTrie<Broker> brokers) {
    this.brokers = brokers;
    Collection<List<Broker>> racks = groupByRack(listMembers(brokers));
    int minRelayCount = racks.size() == 1 ? MIN_RELAY_COUNT : 1;
    List<List<Broker>> relaysByRack =
        racks.stream().map(rack -> chooseRelays(rack, minRelayCount)).toList();
    int rackIndex = 0;
    for (List<Broker> rack : racks) {
      List<Broker> localRelays = relaysByRack.get(rackIndex++);
      List<Broker> remoteRelays =
          relaysByRack.stream()
              .filter(relays ->
                  racks.size() == 1 || relays.getFirst().id() != localRelays.getFirst().id())
              .flatMap(List::stream)
              .toList();
      assignRelays(rack, localRelays, remoteRelays);
    }
  }

  /** Returns the topology of {@code cluster}, which is this one unless a broker has changed. */
  @SuppressWarnings("ReferenceEquality") // Images share the instance until a broker changes.
  public RelayTopology update(Cluster cluster) {
    if (cluster.brokers() == brokers) {
      return this;
    }
    RelayTopology topology = latest;
    if (cluster.brokers() != topology.brokers) {
      topology = new RelayTopology(cluster.brokers());
      latest = topology;
    }
    return topology;
  }

  /**
   * Returns the primary and the secondary relay of {@code brokerId}, or nothing if it is outside
   * the tree. The primary is in its rack, and is the broker itself if that is a relay. The
   * secondary is in another rack if there is one.
   */
  public List<Broker> listRelays(int brokerId) {
    return relaysByBrokerId.getOrDefault(brokerId, List.of());
  }

  public boolean isRelay(int brokerId) {
    List<Broker> relays = listRelays(brokerId);
    return !relays.isEmpty() && relays.getFirst().id() == brokerId;
  }

  /** Returns the rendezvous hash by which {@code chooserId} ranks {@code candidateId}. */
  public static long computeScore(int chooserId, int candidateId) {
    // The finalizer of SplitMix64.
    long hash = (((long) chooserId << Integer.SIZE) + candidateId + 1) * 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
    return hash ^ (hash >>> 31);
  }

  /** Fenced brokers count toward the size, so that a zone failure does not dissolve the tree. */
  private static List<Broker> listMembers(IntTrie<Broker> brokers) {
    List<Broker> capable =
        brokers.streamValues().filter(broker -> getLevel(broker) != RelayLevel.NONE).toList();
    boolean isLarge = capable.size() >= MIN_AUTO_BROKER_COUNT;
    List<Broker> members =
        capable.stream()
            .filter(
                broker -> broker.isActive() && (isLarge || getLevel(broker) == RelayLevel.ALWAYS))
            .toList();
    return members.size() < MIN_RELAY_COUNT ? List.of() : members;
  }

  private static RelayLevel getLevel(Broker broker) {
    return RelayLevel.read(broker.features());
  }

  private static Collection<List<Broker>> groupByRack(List<Broker> members) {
    var sizes = new HashMap<String, Integer>();
    members.forEach(broker -> sizes.merge(getRack(broker), 1, Integer::sum));
    var racks = new TreeMap<String, List<Broker>>();
    for (Broker broker : members) {
      String rack = getRack(broker);
      racks
          .computeIfAbsent(
              sizes.getOrDefault(rack, 0) < MIN_RACK_SIZE ? SHARED_RACK : rack,
              _ -> new ArrayList<>())
          .add(broker);
    }
    return racks.values();
  }

  private static String getRack(Broker broker) {
    return Objects.requireNonNullElse(broker.rack(), SHARED_RACK);
  }

  private static List<Broker> chooseRelays(List<Broker> rack, int minRelayCount) {
    return rack.stream()
        .sorted(Comparator.comparingLong(broker -> computeScore(-1, broker.id())))
        .limit(Math.max(minRelayCount, Math.ceilDiv(rack.size(), BROKERS_PER_RELAY)))
        .toList();
  }

  private void assignRelays(
      List<Broker> rack, List<Broker> localRelays, List<Broker> remoteRelays) {
    // The slack of an eighth keeps a change from cascading through full relays.
    int childCount = rack.size() - localRelays.size();
    int maxChildCount = Math.ceilDiv(childCount + childCount / 8, localRelays.size());
    var childCounts = new HashMap<Integer, Integer>();
    localRelays.forEach(relay -> childCounts.put(relay.id(), 0));
    var openRelays = new ArrayList<>(localRelays);
    for (Broker broker : rack) {
      Broker primary = broker;
      if (!childCounts.containsKey(broker.id())) {
        primary = selectRelay(broker.id(), openRelays, -1);
        int primaryId = primary.id();
        if (childCounts.merge(primaryId, 1, Integer::sum) == maxChildCount) {
          openRelays.removeIf(relay -> relay.id() == primaryId);
        }
      }
      relaysByBrokerId.put(
          broker.id(), List.of(primary, selectRelay(broker.id(), remoteRelays, primary.id())));
    }
  }

  private static Broker selectRelay(int brokerId, List<Broker> candidates, int excludedId) {
    Broker best = null;
    long bestScore = Long.MIN_VALUE;
    for (Broker candidate : candidates) {
      long score = computeScore(brokerId, candidate.id());
      if (candidate.id() != excludedId && score >= bestScore) {
        best = candidate;
        bestScore = score;
      }
    }
    return Objects.requireNonNull(best);
  }
}
