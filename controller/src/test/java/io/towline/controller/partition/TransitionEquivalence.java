package io.towline.controller.partition;

import io.towline.controller.ControllerFixture;
import io.towline.controller.election.*;
import io.towline.controller.election.PartitionEvent.*;
import io.towline.controller.operation.*;
import io.towline.metadata.*;
import io.towline.metadata.config.*;
import io.towline.node.*;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.*;
import java.util.*;
import java.util.concurrent.atomic.*;
import java.util.function.Consumer;
import java.util.stream.*;

/** Compares PartitionChange with PartitionTransition on every state of three replicas. */
public final class TransitionEquivalence {
  static final int[] ALL = {1, 2, 3};
  static final int[] NONE = {};
  static final LongAdder CASES = new LongAdder(), RECORDS = new LongAdder(), DIFFERENCES = new LongAdder();

  record Event(PartitionEvent event, Consumer<PartitionChange> old) {}

  static int[] select(int bits) {
    return ReplicaLists.filter(ALL, id -> (bits >> (id - 1) & 1) != 0);
  }

  static List<Event> listEvents(Partition p) {
    var events = new ArrayList<Event>();
    for (Election e : Election.values()) events.add(new Event(new Elect(e), c -> c.append(e)));
    events.add(new Event(new BumpPartitionEpoch(), c -> c.setBumpsPartitionEpoch(true).append(Election.CLEAN)));
    events.add(new Event(new ShrinkIsr(NONE, new int[] {1, 2}, false), c -> c.setIsr(NONE).setDepartingBrokers(new int[] {1, 2}).append(Election.CONFIGURED)));
    for (int id : ALL) {
      int[] rest = ReplicaLists.remove(p.isr(), id);
      if (!p.hasLeader()) events.add(new Event(new ElectCompared(id), c -> c.setComparedLeader(id).append(Election.CLEAN)));
      for (boolean flag : new boolean[] {false, true}) {
        events.add(new Event(new DistrustReplica(id, flag), c -> c.removeBroker(id).setUntrustedBroker(id, flag).append(Election.CONFIGURED)));
        Uuid directory = flag ? DirectoryIds.LOST : DirectoryIds.UNASSIGNED;
        events.add(new Event(new AssignDirectory(id, directory), c -> (flag ? c.removeBroker(id) : c).setDirectory(id, directory).append(Election.CONFIGURED)));
        if (!p.isInIsr(id)) continue;
        for (int[] departing : new int[][] {{id}, {id, id % 3 + 1}})
          events.add(new Event(new ShrinkIsr(rest, departing, flag), c -> c.removeBroker(id).setHasBacklog(flag).setDepartingBrokers(departing).append(Election.CONFIGURED)));
        int[] isr = flag && id != p.leader() ? ReplicaLists.remove(p.isr(), p.leader()) : p.isr();
        if (p.hasLeader()) events.add(new Event(new MoveLeader(id, isr), c -> c.setIsr(isr).setPreferredLeader(id).append(Election.PREFERRED)));
      }
      int[] kept = ReplicaLists.remove(ALL, id), one = {id}, four = {4}, target = ReplicaLists.union(ReplicaLists.union(kept, four), one);
      events.add(new Event(new Assign(target, four, one, p.isr(), Election.CLEAN), c -> c.setAssignment(target, four, one).append(Election.CLEAN)));
      events.add(new Event(new Assign(kept, NONE, NONE, rest, Election.CONFIGURED), c -> c.setAssignment(kept, NONE, NONE).setIsr(rest).append(Election.CONFIGURED)));
    }
    for (int bits = 1; bits < 8; bits++) {
      int[] isr = select(bits);
      boolean bumps = bits % 2 == 0;
      if (BrokerIds.contains(isr, p.leader()))
        events.add(new Event(new AlterIsr(isr, Partition.RECOVERED, bumps), c -> c.setBumpsPartitionEpoch(bumps).setApprovedByLeader(BrokerIds.containsAll(isr, p.isr())).setIsr(isr).setRecoveryState(Partition.RECOVERED).append(Election.CONFIGURED)));
    }
    return events;
  }

  static void compare(int environment) {
    int fenced = environment & 7, silent = new int[] {0, 1, 6, 7}[environment >> 3 & 3];
    boolean isElr = (environment >> 5 & 1) == 0, isStock = (environment >> 6 & 1) == 1;
    int policy = (environment >> 7) % 3, minIsr = (environment >> 7) / 3 + 1;
    var random = new SplittableRandom(1);
    var fixture = new ControllerFixture(io.towline.metadata.feature.MetadataVersion.LATEST, Map.of("towline.controller.elect.last.known.leader", "" + (policy == 2)));
    for (int id = 1; id <= 4; id++) {
      var registration = fixture.beginRegistration(id);
      if (!isStock) registration.setIncarnationId(IncarnationIds.generate(random)).setFeatures(LeaderHandover.appendFeature(registration.build().features()));
      fixture.startBroker(registration.build());
    }
    fixture.killBrokers(select(fenced));
    MetadataImageBuilder base = fixture.getImage().toBuilder();
    var topicId = new Uuid(9, 9);
    base.replay(new TopicRecord("t", topicId));
    base.replay(new ConfigRecord(ConfigResource.TOPIC, "t", "min.insync.replicas", "" + minIsr));
    base.replay(new ConfigRecord(ConfigResource.TOPIC, "t", "unclean.leader.election.enable", "" + (policy == 1)));
    base.replay(new FeatureLevelRecord("eligible.leader.replicas.version", (short) (isElr ? 1 : 0)));
    base.replay(new RegisterControllerRecord(1000, isStock ? new Uuid(5, 5) : IncarnationIds.generate(random), false, List.of(), List.of()));
    ElectionRules rules;
    try {
      var method = fixture.core.getClass().getDeclaredMethod("getElectionRules");
      method.setAccessible(true);
      rules = (ElectionRules) method.invoke(fixture.core);
    } catch (ReflectiveOperationException e) {
      throw new AssertionError(e);
    }
    rules.setMinIsrCheck((_, id) -> id == 3);
    rules.setLatestLogFinder((_, _) -> silent == 1 ? 2 : -1);
    rules.setResponsiveness(id -> silent == 6 && id == 1 ? Responsiveness.SLOW : Responsiveness.NORMAL);
    Arrays.stream(select(silent)).forEach(rules.getSilentBrokerIds()::add);
    var key = new PartitionKey(topicId, 0);
    // Each replica is in the ISR (0), in the ELR (1), unlisted (2), unlisted and eligible (3), or none of these (4).
    for (int roles = 0; roles < 125; roles++) {
      int[] role = {0, roles % 5, roles / 5 % 5, roles / 25};
      int[] isr = ReplicaLists.filter(ALL, id -> role[id] == 0), elr = ReplicaLists.filter(ALL, id -> role[id] == 1);
      var unlisted = new UnlistedReplicas(ReplicaLists.filter(ALL, id -> role[id] / 2 == 1), ReplicaLists.filter(ALL, id -> role[id] == 3));
      if (!isElr && elr.length + unlisted.eligibleIds().length > 0) continue;
      for (int leader : ReplicaLists.union(new int[] {-1}, isr))
        for (int[] lastKnown : leader != -1 || !isElr ? new int[][] {NONE} : new int[][] {NONE, {1}, {2}, {3}, {2, 1}})
          for (byte recovery = 0; recovery < 2; recovery++)
            for (int[][] move : new int[][][] {{NONE, NONE}, {{2}, {3}}, {NONE, {3}}, {{1}, NONE}}) {
              if (leader != -1 && unlisted.eligibleIds().length > 0) continue;
              MetadataImageBuilder builder = base.build().toBuilder();
              builder.replay(new PartitionRecord(0, topicId, ALL, isr, move[1], move[0], leader, recovery, 5, 7, Collections.nCopies(3, DirectoryIds.MIGRATING), elr, lastKnown));
              MetadataImage image = builder.build();
              var entry = new PartitionEntry(image.getTopic(topicId), 0, image.getPartition(topicId, 0));
              for (Event event : listEvents(entry.partition())) {
                var outcomes = new ArrayList<List<Object>>();
                for (boolean isOld : new boolean[] {true, false}) {
                  rules.getUnverifiedReplicas().setReplicas(key, entry.partition(), unlisted);
                  rules.getDeferredLeaderIds().clear();
                  rules.getDepartures().removeTopics(_ -> true);
                  long unclean = rules.getUncleanElectionCount(), fromElr = rules.getElrElectionCount();
                  var changes = new ChangeSet(image, image, new Instants(0, 0), random);
                  try {
                    if (isOld) event.old.accept(new PartitionChange(rules, changes, entry));
                    else PartitionWriter.applyEvent(rules, changes, entry, event.event);
                  } catch (ReplayException e) {
                    outcomes.add(List.of(e.getMessage()));
                    continue;
                  }
                  Partition next = changes.getImage().getPartition(topicId, 0);
                  UnlistedReplicas after = rules.getUnverifiedReplicas().getReplicas(key, next);
                  RECORDS.add(isOld ? changes.getRecordCount() : 0);
                  outcomes.add(List.of(next, changes.getRecordCount() == 0 ? "" : io.towline.metadata.log.MetadataBatchBuilder.encode(changes.getRecords(), image.metadataVersion(), 0), java.nio.IntBuffer.wrap(after.brokerIds()), java.nio.IntBuffer.wrap(after.eligibleIds()), Set.copyOf(rules.getDeferredLeaderIds()),
                      rules.getUncleanElectionCount() - unclean, rules.getElrElectionCount() - fromElr,
                      rules.getDepartures().getLastIsrEpoch(key, 1), rules.getDepartures().getLastIsrEpoch(key, 2), rules.getDepartures().getLastIsrEpoch(key, 3)));
                }
                CASES.increment();
                if (!outcomes.get(0).equals(outcomes.get(1))) {
                  DIFFERENCES.increment();
                  if (DIFFERENCES.sum() < 5) System.out.println(environment + " " + entry.partition() + " " + event.event + "\n" + outcomes);
                }
              }
            }
    }
  }

  public static void main(String[] arguments) {
    IntStream.range(0, 128 * 9).parallel().forEach(TransitionEquivalence::compare);
    System.out.println(CASES + " cases, " + RECORDS + " with a record, " + DIFFERENCES + " differences");
  }
}
