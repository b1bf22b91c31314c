package io.towline.controller.balance.plan;

import io.towline.controller.balance.load.BrokerLoad;
import io.towline.metadata.Topic;
import io.towline.protocol.extension.balance.Hotspots;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Finds the topics and partitions with the highest write rates. */
public final class HotspotFinder {
  private HotspotFinder() {}

  public static Hotspots findHotspots(PlanInput input) {
    var table = new PartitionTable(input, BrokerLoad::latestByteRates);
    Map<String, Hotspots.Topic> topics = new LinkedHashMap<>();
    long[] keys = new long[table.getCount()];
    for (int number = 0; number < table.getCount(); number++) {
      Topic topic = table.getTopic(number);
      topics.merge(
          topic.name(),
          new Hotspots.Topic(topic.name(), table.byteRates[number], table.sizesBytes[number]),
          (first, second) ->
              new Hotspots.Topic(
                  first.name(),
                  first.byteRate() + second.byteRate(),
                  first.sizeBytes() + second.sizeBytes()));
      keys[number] = PartitionTable.createSortKey(table.byteRates[number], number);
    }
    return new Hotspots(
        topics.values().stream()
            .filter(topic -> topic.byteRate() > 0)
            .sorted(Comparator.comparingLong(Hotspots.Topic::byteRate).reversed())
            .limit(Hotspots.MAX_COUNT)
            .toList(),
        Arrays.stream(PartitionTable.sortDescending(keys))
            .limit(Hotspots.MAX_COUNT)
            .filter(number -> table.byteRates[number] > 0)
            .mapToObj(number ->
                new Hotspots.Partition(
                    table.getTopic(number).name(),
                    table.getIndex(number),
                    table.getPartition(number).leader(),
                    table.byteRates[number],
                    table.sizesBytes[number]))
            .toList());
  }
}
