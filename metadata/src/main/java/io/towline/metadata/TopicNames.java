package io.towline.metadata;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.Set;
import java.util.regex.Pattern;

/** The rules for topic names. */
public final class TopicNames {
  public static final String CONSUMER_OFFSETS = "__consumer_offsets";
  public static final String TRANSACTION_STATE = "__transaction_state";
  public static final String SHARE_GROUP_STATE = "__share_group_state";

  private static final Pattern LEGAL_NAME = Pattern.compile("[A-Za-z0-9._-]{1,249}");
  private static final Set<String> INTERNAL_TOPICS =
      Set.of(CONSUMER_OFFSETS, TRANSACTION_STATE, SHARE_GROUP_STATE);

  private TopicNames() {}

  /** Whether only coordinators may write to the topic {@code name}. */
  public static boolean isInternal(String name) {
    return INTERNAL_TOPICS.contains(name);
  }

  public static boolean isValid(String name) {
    return LEGAL_NAME.matcher(name).matches() && !name.equals(".") && !name.equals("..");
  }

  /** Throws {@link ApiException} unless {@code name} is valid. */
  public static void validate(String name) {
    if (!isValid(name)) {
      throw new ApiException(
          ErrorCode.INVALID_TOPIC_EXCEPTION,
          "A topic name must have 1 to 249 ASCII letters, digits, '.', '_' or '-', and must not be '.' or '..'.");
    }
  }
}
