package io.towline.coordinator.consumer;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.towline.coordinator.record.MemberKey;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.record.RegexValue;
import io.towline.coordinator.shard.GroupClient;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.ShardContext;
import io.towline.coordinator.shard.TopicChanges;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Topic;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** The topics that each regular expression of one group matches. RE2 runs in linear time. */
public final class RegexSubscriptions {
  /** Matching can read every topic name, so it is repeated no more often than this. */
  private static final long REFRESH_INTERVAL_MS = 5_000;

  /** How long the decisions of an authorizer plug-in about matching topics are used. */
  private static final long MAX_DECISION_AGE_MS = 30_000;

  /** Bounds the time of a match and the depth of its recursion. */
  private static final int MAX_PROGRAM_SIZE = 2_000;

  private final ShardContext context;
  private final String groupId;
  private final Map<String, RegexValue> matches = new TreeMap<>();

  /** By expression, until a heartbeat takes the result. */
  private final Map<String, PatternScan> scans = new TreeMap<>();

  /** By expression, when the last scan of all topics began. */
  private final Map<String, Long> fullScanTimesMs = new TreeMap<>();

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

  /** Whether a later {@link #refresh} of {@code regex} will have a result. */
  boolean isScanning(String regex) {
    return scans.containsKey(regex);
  }

  /**
   * Matches {@code regex} again if that is due, and returns whether its topics changed. A long
   * match continues in the background, and takes effect at a later call.
   */
  boolean refresh(String regex, GroupClient client) {
    RegexValue previous = matches.get(regex);
    long nowMs = context.getWallClockMs();
    PatternScan scan = scans.get(regex);
    if (scan == null) {
      if (previous != null && client.isFilterVolatile() && hasExpiredDecisions(regex, nowMs)) {
        previous = new RegexValue(previous.topics(), -1, previous.timestamp());
        // The invalidation also outlasts a scan whose filter fails.
        matches.put(regex, previous);
      }
      if (regex.isEmpty()
          || (previous != null
              && (previous.version() >= context.getTopicChanges().getRecordedOffset()
                  || Math.abs(nowMs - previous.timestamp()) < REFRESH_INTERVAL_MS))) {
        return false;
      }
      scan = startScan(regex, previous, client);
    }
    if (scan.isRunning()) {
      return false;
    }
    scans.remove(regex);
    if (scan.isUndecided()) {
      return false;
    }
    MetadataView metadata = context.getMetadata();
    List<String> topics =
        scan.getNames().stream()
            .filter(name -> metadata.getTopic(name) != null)
            .distinct()
            .sorted()
            .toList();
    context.getMemory().reserveGrowth(estimateBytes(topics) - estimateBytes(getTopics(regex)));
    var match = new RegexValue(topics, scan.version, nowMs);
    matches.put(regex, match);
    boolean hasChanged = previous == null || !previous.topics().equals(topics);
    if (hasChanged) {
      context.write(RecordType.REGEX, new MemberKey(groupId, regex), match);
    }
    return hasChanged;
  }

  private boolean hasExpiredDecisions(String regex, long nowMs) {
    Long scanTimeMs = fullScanTimesMs.get(regex);
    return scanTimeMs == null || Math.abs(nowMs - scanTimeMs) >= MAX_DECISION_AGE_MS;
  }

  private PatternScan startScan(String regex, @Nullable RegexValue previous, GroupClient client) {
    TopicChanges changes = context.getTopicChanges();
    Optional<List<String>> createdNames =
        previous == null ? Optional.empty() : changes.findCreatedNames(previous.version());
    var scan =
        new PatternScan(
            new BoundedMatcher(regex),
            createdNames.isPresent() ? getTopics(regex) : List.of(),
            createdNames.map(List::iterator).orElseGet(this::iterateTopicNames),
            client.topicFilter(),
            changes.getRecordedOffset());
    if (createdNames.isEmpty()) {
      fullScanTimesMs.put(regex, context.getWallClockMs());
    }
    if (scan.runStep() || scan.isRunning()) {
      context.getMemory().reserveGrowth(scan.estimateBytes());
      scans.put(regex, scan);
      context
          .getBackgroundTasks()
          .addTask(() ->
              !context.getHost().isClosed() && scan.equals(scans.get(regex)) && scan.runStep());
    }
    return scan;
  }

  private Iterator<String> iterateTopicNames() {
    return StreamSupport.stream(context.getMetadata().getTopics().spliterator(), false)
        .map(Topic::name)
        .iterator();
  }

  /** Deletes the expressions that no member uses any more. */
  void retain(Set<String> usedRegexes) {
    scans.keySet().retainAll(usedRegexes);
    fullScanTimesMs.keySet().retainAll(usedRegexes);
    for (String regex : List.copyOf(matches.keySet())) {
      if (!usedRegexes.contains(regex)) {
        matches.remove(regex);
        context.write(RecordType.REGEX, new MemberKey(groupId, regex), null);
      }
    }
  }

  long estimateBytes() {
    return matches.values().stream().mapToLong(match -> estimateBytes(match.topics())).sum()
        + scans.values().stream().mapToLong(PatternScan::estimateBytes).sum();
  }

  private static long estimateBytes(List<String> topics) {
    return topics.stream().mapToLong(GroupMemory::estimateBytes).sum();
  }

  /** Makes the next refresh match all topics, since the members' principals may have changed. */
  void invalidateMatches() {
    scans.values().forEach(scan -> scan.version = -1);
    matches.replaceAll((_, match) -> new RegexValue(match.topics(), -1, match.timestamp()));
  }
}
