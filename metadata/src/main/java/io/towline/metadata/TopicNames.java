package io.towline.metadata;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.Set;

/** The rules for topic names. */
public final class TopicNames {
  public static final String CONSUMER_OFFSETS = "__consumer_offsets";
  public static final String TRANSACTION_STATE = "__transaction_state";
  public static final String REMOTE_LOG_METADATA = "__remote_log_metadata";
  public static final String SHARE_GROUP_STATE = "__share_group_state";

  private static final int MAX_LENGTH = 249;
  private static final Set<String> INTERNAL_TOPICS =
      Set.of(CONSUMER_OFFSETS, TRANSACTION_STATE, SHARE_GROUP_STATE);

  private TopicNames() {}

  /** Whether only coordinators may write to the topic {@code name}. */
  public static boolean isInternal(String name) {
    return INTERNAL_TOPICS.contains(name);
  }

  public static boolean isValid(String name) {
    for (int index = 0; index < name.length(); index++) {
      if (!isLegalCharacter(name.charAt(index))) {
        return false;
      }
    }
    return !name.isEmpty()
        && name.length() <= MAX_LENGTH
        && !name.equals(".")
        && !name.equals("..");
  }

  private static boolean isLegalCharacter(char character) {
    return (character >= 'a' && character <= 'z')
        || (character >= 'A' && character <= 'Z')
        || (character >= '0' && character <= '9')
        || character == '.'
        || character == '_'
        || character == '-';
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
