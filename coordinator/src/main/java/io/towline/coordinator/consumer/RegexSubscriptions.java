package io.towline.coordinator.consumer;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.towline.coordinator.record.MemberKey;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.RegexValue;
import io.towline.coordinator.shard.Client;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.ShardContext;
import io.towline.coordinator.shard.TopicChanges;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Topic;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The topics that each regular expression of one group matches. RE2 runs in linear time. */
public final class RegexSubscriptions {
  /** Matching can read every topic name, so it is repeated no more often than this. */
  private static final long REFRESH_INTERVAL_MS = 5_000;

  /** Bounds the time of a match and the depth of its recursion. */
  private static final int MAX_PROGRAM_SIZE = 2_000;

  private final ShardContext context;
  private final String groupId;
  private final Map<String, RegexValue> matches = new TreeMap<>();

  RegexSubscriptions(ShardContext context, String groupId) {
    this.context = context;
    this.groupId = groupId;
  }

  /** Compiles {@code regex}, or throws INVALID_REGULAR_EXPRESSION. */
  public static Pattern compile(String regex) {
    RegexCost.requireBounded(regex);
    try {
      Pattern pattern = Pattern.compile(regex);
      if (pattern.programSize() > MAX_PROGRAM_SIZE) {
        throw new ApiException(
            ErrorCode.INVALID_REGULAR_EXPRESSION,
            "SubscribedTopicRegex compiles to more than %d instructions"
                .formatted(MAX_PROGRAM_SIZE));
      }
      return pattern;
    } catch (PatternSyntaxException | StackOverflowError e) {
      throw new ApiException(
          ErrorCode.INVALID_REGULAR_EXPRESSION,
          "SubscribedTopicRegex is not a valid RE2 expression: %.1000s".formatted(e.getMessage()));
    }
  }

  void restore(String regex, RegexValue stored) {
    matches.put(regex, stored);
  }

  List<String> getTopics(String regex) {
    RegexValue match = matches.get(regex);
    return match == null ? List.of() : match.topics();
  }

  /** Matches {@code regex} again if that is due, and returns whether its topics changed. */
  boolean refresh(String regex, Client client) {
    RegexValue previous = matches.get(regex);
    MetadataView metadata = context.getMetadata();
    long nowMs = context.getWallClockMs();
    TopicChanges changes = context.getTopicChanges();
    if (regex.isEmpty()
        || (previous != null
            && (previous.version() >= changes.getRecordedOffset()
                || Math.abs(nowMs - previous.timestamp()) < REFRESH_INTERVAL_MS))) {
      return false;
    }
    var matcher = new BoundedMatcher(regex);
    Predicate<String> isMatch =
        name -> matcher.matches(name) && client.mayDescribeTopic().test(name);
    var names = new TreeSet<String>();
    Optional<List<String>> createdNames =
        previous == null ? Optional.empty() : changes.findCreatedNames(previous.version());
    if (createdNames.isPresent()) {
      names.addAll(getTopics(regex));
      createdNames.get().stream().filter(isMatch).forEach(names::add);
      names.removeIf(name -> metadata.getTopic(name) == null);
    } else {
      for (Topic topic : metadata.getTopics()) {
        if (isMatch.test(topic.name())) {
          names.add(topic.name());
        }
      }
    }
    List<String> topics = List.copyOf(names);
    context.getMemory().reserveGrowth(estimateBytes(topics) - estimateBytes(getTopics(regex)));
    var match = new RegexValue(topics, changes.getRecordedOffset(), nowMs);
    matches.put(regex, match);
    boolean hasChanged = previous == null || !previous.topics().equals(topics);
    if (hasChanged) {
      context.write(RecordType.REGEX, new MemberKey(groupId, regex), match);
    }
    return hasChanged;
  }

  /** Deletes the expressions that no member uses any more. */
  void retain(Set<String> usedRegexes) {
    for (String regex : List.copyOf(matches.keySet())) {
      if (!usedRegexes.contains(regex)) {
        matches.remove(regex);
        context.write(RecordType.REGEX, new MemberKey(groupId, regex), null);
      }
    }
  }

  long estimateBytes() {
    return matches.values().stream().mapToLong(match -> estimateBytes(match.topics())).sum();
  }

  private static long estimateBytes(List<String> topics) {
    return topics.stream().mapToLong(GroupMemory::estimateBytes).sum();
  }

  /** Makes the next refresh match all topics, since the members' principals may have changed. */
  void invalidateMatches() {
    matches.replaceAll((_, match) -> new RegexValue(match.topics(), -1, match.timestamp()));
  }
}
