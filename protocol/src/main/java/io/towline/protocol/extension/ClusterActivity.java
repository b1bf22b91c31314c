package io.towline.protocol.extension;

import io.towline.protocol.extension.BrokerActivity.GroupLag;
import io.towline.protocol.extension.BrokerActivity.ReplicaCopy;
import io.towline.protocol.extension.BrokerActivity.Traffic;
import io.towline.protocol.extension.balance.RecordText;
import java.util.List;

/**
 * The value of {@link StatusKeys#CLUSTER_ACTIVITY}: the merged {@link BrokerActivity} values.
 *
 * @param isCurrent false, with no other content, until the brokers have been asked again
 * @param brokerCount the brokers that answered
 */
public record ClusterActivity(
    boolean isCurrent,
    int brokerCount,
    long producedByteRate,
    long consumedByteRate,
    List<Traffic> clients,
    List<GroupLag> groups,
    List<ReplicaCopy> copies) {
  public static final ClusterActivity PENDING =
      new ClusterActivity(false, 0, 0, 0, List.of(), List.of(), List.of());

  /** Throws {@link IllegalArgumentException} if {@code text} is malformed. */
  public static ClusterActivity decode(String text) {
    return RecordText.decode(text, ClusterActivity.class);
  }

  public String encode() {
    return RecordText.encode(this);
  }
}
