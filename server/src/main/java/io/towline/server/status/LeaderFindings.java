package io.towline.server.status;

import io.towline.protocol.extension.BrokerActivity.ReplicaCopy;
import io.towline.protocol.extension.ClusterActivity;
import io.towline.protocol.extension.StatusKeys;
import io.towline.protocol.extension.balance.BalanceStatus;
import io.towline.protocol.extension.balance.RecordText;
import java.util.List;

/**
 * The value of {@link StatusKeys#LEADER_FINDINGS}: the problems that the metadata does not show,
 * and that only the quorum's leader can see. Every node's status page includes them in its verdict.
 *
 * @param impairedBrokerCount the lagging or suspected brokers that have no other problem
 */
public record LeaderFindings(
    List<Integer> laggingVoterIds,
    int impairedBrokerCount,
    int stalledCopyCount,
    boolean isBalancerBlocked,
    int rackViolationCount) {

  public static LeaderFindings create(ClusterStatus cluster, ClusterLoad load) {
    BalanceStatus balance = load.balance();
    ClusterActivity activity = load.activity();
    return new LeaderFindings(
        cluster.voters().stream()
            .filter(voter -> voter.lag().lagging())
            .map(ClusterStatus.Voter::id)
            .toList(),
        (int)
            cluster.brokers().stream()
                .filter(broker -> broker.hasProblem() && !broker.hasProblemInMetadata())
                .count(),
        activity == null
            ? 0
            : (int) activity.copies().stream().filter(ReplicaCopy::isStalled).count(),
        balance != null && balance.activity() == BalanceStatus.Activity.BLOCKED,
        balance == null
            ? 0
            : balance.brokers().stream().mapToInt(BalanceStatus.Broker::rackViolationCount).sum());
  }

  /** Throws {@link IllegalArgumentException} if {@code text} is malformed. */
  public static LeaderFindings decode(String text) {
    return RecordText.decode(text, LeaderFindings.class);
  }

  public String encode() {
    return RecordText.encode(this);
  }
}
