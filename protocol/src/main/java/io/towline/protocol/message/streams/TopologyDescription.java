package io.towline.protocol.message.streams;

import io.towline.protocol.Field;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The processors of an application, which only a stock broker's plug-in stores. */
public record TopologyDescription(List<Subtopology> subtopologies, List<GlobalStore> globalStores) {
  public record Subtopology(String subtopologyId, List<Processor> nodes) {}

  public record GlobalStore(Processor source, Processor processor) {}

  public record Processor(
      String name,
      byte nodeType,
      List<String> sourceTopics,
      @Field(defaultValue = "null") @Nullable String sinkTopic,
      List<String> stores,
      List<String> successors) {}
}
