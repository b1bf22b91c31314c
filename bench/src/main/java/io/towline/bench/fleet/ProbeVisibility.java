package io.towline.bench.fleet;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;

/**
 * One broker's observations, joined with the probes that were sent.
 *
 * @param microsByProbe when the broker first showed each probe or a later one of the same sender,
 *     by the probe's intended send time
 * @param revertedCount how often a value was lower than an earlier one
 */
record ProbeVisibility(Map<Long, Long> microsByProbe, int revertedCount) {
  static ProbeVisibility joinObservations(
      List<? extends NavigableSet<Long>> probesBySender, List<Poller.Observation> observations) {
    var microsByProbe = new HashMap<Long, Long>();
    var maxValues = new long[probesBySender.size()];
    int revertedCount = 0;
    for (Poller.Observation observation : observations) {
      int senderIndex = observation.senderIndex();
      if (observation.value() < maxValues[senderIndex]) {
        revertedCount++;
        continue;
      }
      probesBySender
          .get(senderIndex)
          .subSet(maxValues[senderIndex], false, observation.value(), true)
          .forEach(intendedMs -> microsByProbe.put(intendedMs, observation.epochMicros()));
      maxValues[senderIndex] = observation.value();
    }
    return new ProbeVisibility(microsByProbe, revertedCount);
  }
}
