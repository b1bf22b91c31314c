package io.towline.simulator.disk;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Directory entries. Each unsynced change survives a power loss whole or not at all. */
final class MemoryDirectory implements MemoryNode {
  private final Map<String, MemoryNode> cached = new TreeMap<>();
  private final Map<String, MemoryNode> durable = new TreeMap<>();
  private final List<Consumer<Map<String, MemoryNode>>> unsyncedChanges = new ArrayList<>();

  Set<String> getNames() {
    return cached.keySet();
  }

  @Nullable MemoryNode find(String name) {
    return cached.get(name);
  }

  void put(String name, MemoryNode node) {
    applyChange(entries -> entries.put(name, node));
  }

  void remove(String name) {
    applyChange(entries -> entries.remove(name));
  }

  void rename(String source, String target, MemoryNode node) {
    applyChange(entries -> {
      entries.remove(source);
      entries.put(target, node);
    });
  }

  @Override
  public void visitTree(Consumer<MemoryNode> visitor) {
    visitor.accept(this);
    cached.values().forEach(node -> node.visitTree(visitor));
  }

  @Override
  public void sync() {
    unsyncedChanges.forEach(change -> change.accept(durable));
    unsyncedChanges.clear();
  }

  @Override
  public void losePower(RandomGenerator random) {
    unsyncedChanges.removeIf(_ -> random.nextBoolean());
    sync();
    cached.clear();
    cached.putAll(durable);
    cached.values().forEach(node -> node.losePower(random));
  }

  @Override
  public MemoryDirectory copy() {
    var copy = new MemoryDirectory();
    cached.forEach((name, node) -> copy.put(name, node.copy()));
    copy.sync();
    return copy;
  }

  @Override
  public long getSizeBytes() {
    return cached.values().stream().mapToLong(MemoryNode::getSizeBytes).sum();
  }

  private void applyChange(Consumer<Map<String, MemoryNode>> change) {
    change.accept(cached);
    unsyncedChanges.add(change);
  }
}
