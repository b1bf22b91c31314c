package io.towline.node.security;

import io.towline.metadata.Acl;
import io.towline.metadata.Acls;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.collection.HashTrie;
import io.towline.protocol.Uuid;
import io.towline.protocol.acl.PatternType;
import io.towline.protocol.acl.ResourceType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** An immutable index from resource patterns to their rules. */
final class AclIndex {
  static final AclIndex EMPTY =
      new AclIndex(MetadataImage.EMPTY.acls(), HashTrie.createEmpty(), new BitSet());

  private final Acls acls;
  private final HashTrie<ResourcePattern, List<AclRule>> rulesByPattern;

  /** The length of every prefix that was ever indexed, so that a lookup tries only those. */
  private final BitSet prefixLengths;

  private record ResourcePattern(byte resourceType, boolean isPrefix, String name) {
    ResourcePattern(Acl acl) {
      this(
          acl.resourceType(), acl.patternType() == PatternType.PREFIXED.code(), acl.resourceName());
    }
  }

  private AclIndex(
      Acls acls, HashTrie<ResourcePattern, List<AclRule>> rulesByPattern, BitSet prefixLengths) {
    this.acls = acls;
    this.rulesByPattern = rulesByPattern;
    this.prefixLengths = prefixLengths;
  }

  /** Returns the index of {@code next}, at a cost that follows the difference. */
  AclIndex update(Acls next) {
    Set<Uuid> changedIds = next.byId().findChangedKeys(acls.byId());
    var changedRules = new HashMap<ResourcePattern, List<AclRule>>();
    Function<Acl, List<AclRule>> getRules =
        acl ->
            changedRules.computeIfAbsent(
                new ResourcePattern(acl),
                pattern -> new ArrayList<>(rulesByPattern.getOrDefault(pattern, List.of())));
    for (Uuid id : changedIds) {
      Acl removed = acls.byId().get(id);
      if (removed != null) {
        List<AclRule> rules = getRules.apply(removed);
        rules.stream()
            .filter(rule -> rule.getAcl().equals(removed))
            .findFirst()
            .ifPresent(rules::remove);
      }
      Acl added = next.byId().get(id);
      if (added != null) {
        getRules.apply(added).add(new AclRule(added));
      }
    }
    HashTrie<ResourcePattern, List<AclRule>> nextRules = rulesByPattern;
    var nextLengths = (BitSet) prefixLengths.clone();
    for (var entry : changedRules.entrySet()) {
      nextRules =
          nextRules.with(
              entry.getKey(), entry.getValue().isEmpty() ? null : List.copyOf(entry.getValue()));
      if (entry.getKey().isPrefix()) {
        nextLengths.set(entry.getKey().name().length());
      }
    }
    return new AclIndex(next, nextRules, nextLengths);
  }

  /** Returns the rules whose pattern covers the resource. */
  List<AclRule> findRules(ResourceType type, String name) {
    var rules = new ArrayList<AclRule>();
    addRules(rules, type, false, name);
    addRules(rules, type, false, AclRule.WILDCARD);
    for (int length = prefixLengths.previousSetBit(name.length());
        length >= 0;
        length = prefixLengths.previousSetBit(length - 1)) {
      addRules(rules, type, true, name.substring(0, length));
    }
    return rules;
  }

  Stream<AclRule> streamRules(ResourceType type) {
    return rulesByPattern.values().stream()
        .flatMap(List::stream)
        .filter(rule -> rule.getAcl().resourceType() == type.code());
  }

  private void addRules(List<AclRule> rules, ResourceType type, boolean isPrefix, String name) {
    List<AclRule> found = rulesByPattern.get(new ResourcePattern(type.code(), isPrefix, name));
    if (found != null) {
      rules.addAll(found);
    }
  }
}
