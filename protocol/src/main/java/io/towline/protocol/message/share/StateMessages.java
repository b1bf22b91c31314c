package io.towline.protocol.message.share;

import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The structure that the five APIs of the share coordinator have in common. */
public final class StateMessages {
  private StateMessages() {}

  /** The part of a message about one partition. */
  public interface Entry {
    int partition();
  }

  /** The part of a response about one partition. */
  public interface Result extends Entry {
    short errorCode();

    @Nullable String errorMessage();
  }

  /** The part of a message about one topic. */
  public interface TopicEntries<E extends Entry> {
    Uuid topicId();

    List<E> partitions();
  }

  /** A request about partitions of one group. */
  public interface GroupEntries<E extends Entry> {
    String groupId();

    List<? extends TopicEntries<E>> topics();
  }

  /** A response. */
  public interface Results<O extends Result> {
    List<? extends TopicEntries<O>> results();
  }
}
