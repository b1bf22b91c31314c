package io.towline.simulator.quorum;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The shape of a simulated quorum. Node ids count from 1: voters, spare controllers, observers.
 *
 * @param spareCount controllers that are not initial voters
 * @param isDynamic whether the quorum is formatted with {@code kraft.version} 1
 * @param fetchMaxBytes limits Fetch and FetchSnapshot, so that small values split the log finely
 * @param retentionBytes the size above which older snapshots and their segments are deleted
 */
public record ClusterSpec(
    List<Implementation> voters,
    int spareCount,
    List<Implementation> observers,
    boolean isDynamic,
    boolean isAutoJoinEnabled,
    boolean isStrict,
    int fetchMaxBytes,
    long tailMaxBytes,
    long retentionBytes) {

  /** Returns a static quorum of Towline voters. */
  public static ClusterSpec create(int voterCount) {
    return create(Collections.nCopies(voterCount, Implementation.TOWLINE));
  }

  public static ClusterSpec create(List<Implementation> voters) {
    return new ClusterSpec(voters, 0, List.of(), false, false, false, 1 << 20, 1 << 20, 0);
  }

  public ClusterSpec withObservers(List<Implementation> added) {
    return new ClusterSpec(
        voters,
        spareCount,
        added,
        isDynamic,
        isAutoJoinEnabled,
        isStrict,
        fetchMaxBytes,
        tailMaxBytes,
        retentionBytes);
  }

  public ClusterSpec withDynamicVoters(int spares, boolean hasAutoJoin) {
    return new ClusterSpec(
        voters,
        spares,
        observers,
        true,
        hasAutoJoin,
        isStrict,
        fetchMaxBytes,
        tailMaxBytes,
        retentionBytes);
  }

  public ClusterSpec withFetchMaxBytes(int maxBytes) {
    return new ClusterSpec(
        voters,
        spareCount,
        observers,
        isDynamic,
        isAutoJoinEnabled,
        isStrict,
        maxBytes,
        tailMaxBytes,
        retentionBytes);
  }

  public int getControllerCount() {
    return voters.size() + spareCount;
  }

  /** Returns the program of each node, in the order of node ids. */
  List<Implementation> listImplementations() {
    var all = new ArrayList<>(voters);
    all.addAll(Collections.nCopies(spareCount, Implementation.TOWLINE));
    all.addAll(observers);
    return all;
  }
}
