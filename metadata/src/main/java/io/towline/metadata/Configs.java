package io.towline.metadata;

import io.towline.metadata.collection.HashTrie;
import io.towline.protocol.metadata.ConfigRecord;
import java.util.Collections;
import java.util.SortedMap;

/** The dynamic configs of every resource. Keys that Towline does not know are kept. */
public record Configs(HashTrie<ConfigResource, SortedMap<String, String>> byResource) {
  static final Configs EMPTY = new Configs(HashTrie.createEmpty());

  /** Returns the overrides of {@code resource}, which are empty if it has none. */
  public SortedMap<String, String> get(ConfigResource resource) {
    return byResource.getOrDefault(resource, Collections.emptySortedMap());
  }

  Configs replay(ConfigRecord record) {
    var resource = new ConfigResource(record.resourceType(), record.resourceName());
    if (resource.type() == ConfigResource.BROKER && !resource.name().isEmpty()) {
      try {
        Integer.parseInt(resource.name());
      } catch (NumberFormatException e) {
        throw new ReplayException(
            "Broker resource name '%s' is not an integer".formatted(resource.name()));
      }
    }
    return new Configs(NestedMaps.update(byResource, resource, record.name(), record.value()));
  }

  Configs remove(ConfigResource resource) {
    return new Configs(byResource.with(resource, null));
  }
}
