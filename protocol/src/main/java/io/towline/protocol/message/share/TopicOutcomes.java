package io.towline.protocol.message.share;

import io.towline.protocol.Uuid;
import java.util.List;

/** The results of a change in one topic. */
public record TopicOutcomes(Uuid topicId, List<StateOutcome> partitions)
    implements StateMessages.TopicEntries<StateOutcome> {}
