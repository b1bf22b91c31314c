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
 * @param leaderId -1 if unknown
 * @param votedId -1 if the node has not voted in {@code epoch}
 * @param highWatermark -1 if unknown
 * @param latestSnapshot (0, 0) if there is none
 * @param voters the listeners of each voter, by node id
 * @param isCaughtUp whether the node leads, or has the log up to its leader's high watermark
 * @param recoveryReason what a recovering voter is waiting for, or null
 */
public record RaftStatus(
    String state,
    int leaderId,
    int epoch,
    int votedId,
    long highWatermark,
    long logStartOffset,
    LogPosition logEnd,
    LogPosition latestSnapshot,
    short kraftVersion,
    Map<Integer, List<Listener>> voters,
    boolean isCaughtUp,
    @Nullable String recoveryReason) {}
