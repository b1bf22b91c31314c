package io.towline.raft;

import io.towline.protocol.message.quorum.Listener;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A node's view of the quorum at one instant.
 *
 * @param state stock's name of the role, such as {@code leader}, {@code follower} or {@code
 *     observer}
 * @param leaderId the elected leader of {@code epoch}, which may have failed since; -1 if unknown
 * @param confirmedLeaderId the same, but -1 unless this node leads or is in contact with it
 * @param votedId -1 if the node has not voted in {@code epoch}
 * @param highWatermark -1 if unknown
 * @param latestSnapshot (0, 0) if there is none
 * @param kraftVersion the latest level that is known to be committed
 * @param voters the listeners of each voter, by node id
 * @param isCaughtUp whether the node leads, or has the log up to its leader's high watermark
 * @param recoveryReason what a recovering voter is waiting for, or null
 */
public record RaftStatus(
    String state,
    int leaderId,
    int confirmedLeaderId,
    int epoch,
    int votedId,
    long highWatermark,
    long logStartOffset,
    LogPosition logEnd,
    LogPosition latestSnapshot,
    short kraftVersion,
    Map<Integer, List<Listener>> voters,
    boolean isCaughtUp,
    @Nullable String recoveryReason,
    Handovers handovers) {}
