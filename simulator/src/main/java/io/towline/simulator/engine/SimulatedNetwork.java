package io.towline.simulator.engine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The machines of a simulation and the directed links between them. */
public final class SimulatedNetwork {
  private static final long MAX_SPIKE_US = 1_500_000;

  /**
   * A request or response on its way.
   *
   * @param body null for a reset or a refusal
   */
  public record Message(int sourceId, int destinationId, @Nullable Object body) {}

  /** Holds the messages that it matches until it is removed. */
  public static final class BlockRule {
    private final Predicate<Message> matcher;
    private final List<Runnable> held = new ArrayList<>();
    private boolean isRejecting;

    private BlockRule(Predicate<Message> matcher) {
      this.matcher = matcher;
    }
  }

  private final Scheduler scheduler;
  private final Map<String, Machine> machines = new LinkedHashMap<>();
  private final List<BlockRule> blockRules = new ArrayList<>();
  private final List<Consumer<Message>> sendListeners = new ArrayList<>();
  private ToDoubleFunction<Message> lossProbability = _ -> 0;
  private ToLongFunction<Message> extraDelayUs = _ -> 0;
  private double spikeProbability;
  private long latencyUs = 100;

  public SimulatedNetwork(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public Machine addMachine(int id) {
    var machine = new Machine(scheduler, id);
    machines.put(machine.getHostName(), machine);
    return machine;
  }

  /** Makes {@code hostName} resolve to {@code machine} for the processes that start from now on. */
  public void assignHostName(String hostName, Machine machine) {
    machines.put(hostName, machine);
  }

  public Connection connect(SimulatedProcess client, String hostName) {
    return new Connection(this, client, requireNonNull(machines.get(hostName), hostName));
  }

  /** Calls {@code listener} for every message at the moment at which it is sent. */
  public void addSendListener(Consumer<Message> listener) {
    sendListeners.add(listener);
  }

  /** Sets the mean one-way delay. Each message draws its own, so connections reorder. */
  public void setLatencyUs(long latencyUs) {
    this.latencyUs = latencyUs;
  }

  /** Makes messages vanish, so that their requests time out. */
  public void setLossProbability(ToDoubleFunction<Message> lossProbability) {
    this.lossProbability = lossProbability;
  }

  /** Delays this share of the messages by up to 1.5 s, as retransmissions do. */
  public void setSpikeProbability(double spikeProbability) {
    this.spikeProbability = spikeProbability;
  }

  /** Adds a delay to each message, on top of the latency and any spike. */
  public void setExtraDelayUs(ToLongFunction<Message> extraDelayUs) {
    this.extraDelayUs = extraDelayUs;
  }

  public BlockRule block(Predicate<Message> matcher) {
    var blockRule = new BlockRule(matcher);
    blockRules.add(blockRule);
    return blockRule;
  }

  /** Like {@link #block}, but refuses new connections, as a firewall that rejects packets does. */
  public BlockRule reject(Predicate<Message> matcher) {
    BlockRule blockRule = block(matcher);
    blockRule.isRejecting = true;
    return blockRule;
  }

  /** Blocks all traffic between the machines {@code side} and the others. */
  public BlockRule partition(Set<Integer> side) {
    return block(
        message -> side.contains(message.sourceId) != side.contains(message.destinationId));
  }

  /** Removes {@code blockRule}; what it held is retransmitted. */
  public void unblock(BlockRule blockRule) {
    if (blockRules.remove(blockRule)) {
      blockRule.held.forEach(Runnable::run);
    }
  }

  /** Ends every network fault. */
  public void heal() {
    lossProbability = _ -> 0;
    spikeProbability = 0;
    extraDelayUs = _ -> 0;
    List.copyOf(blockRules).forEach(this::unblock);
  }

  boolean rejectsConnection(Machine source, Machine destination) {
    var message = new Message(source.getId(), destination.getId(), null);
    return blockRules.stream().anyMatch(rule -> rule.isRejecting && rule.matcher.test(message));
  }

  void transmit(Machine source, Machine destination, @Nullable Object body, Runnable onArrival) {
    var message = new Message(source.getId(), destination.getId(), body);
    for (Consumer<Message> listener : sendListeners) {
      listener.accept(message);
    }
    if (scheduler.getRandom().nextDouble() >= lossProbability.applyAsDouble(message)) {
      routeMessage(message, source.getLinkDelayUs(), onArrival);
    }
  }

  private void routeMessage(Message message, long linkDelayUs, Runnable onArrival) {
    for (BlockRule blockRule : blockRules) {
      if (blockRule.matcher.test(message)) {
        blockRule.held.add(() -> routeMessage(message, linkDelayUs, onArrival));
        return;
      }
    }
    RandomGenerator random = scheduler.getRandom();
    long delayUs = linkDelayUs + random.nextLong(latencyUs / 2, latencyUs * 3 / 2 + 1);
    if (spikeProbability > 0 && random.nextDouble() < spikeProbability) {
      delayUs += scheduler.drawLogUniform(Scheduler.MICROS_PER_MS, MAX_SPIKE_US);
    }
    scheduler.scheduleUs(delayUs + extraDelayUs.applyAsLong(message), onArrival);
  }
}
