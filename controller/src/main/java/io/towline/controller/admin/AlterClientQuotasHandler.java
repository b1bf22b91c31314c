package io.towline.controller.admin;

import static io.towline.protocol.ApiException.requireValidRequest;

import io.netty.util.NetUtil;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.controller.operation.RequestItems;
import io.towline.metadata.MetadataView;
import io.towline.metadata.QuotaEntity;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.admin.AlterClientQuotasRequest;
import io.towline.protocol.message.admin.AlterClientQuotasRequest.Operation;
import io.towline.protocol.message.admin.AlterClientQuotasResponse;
import io.towline.protocol.message.admin.AlterClientQuotasResponse.Entry;
import io.towline.protocol.metadata.ClientQuotaRecord;
import io.towline.protocol.metadata.QuotaEntityPart;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sets and removes client quotas. Each entity is all or nothing. */
final class AlterClientQuotasHandler
    implements RequestHandler<AlterClientQuotasRequest, AlterClientQuotasResponse> {
  /** The values that one quota key accepts, besides being positive. */
  private record ValueRange(double maximum, boolean isIntegral) {}

  private static final double INTEGRAL_TOLERANCE = 1e-6;
  private static final Map<String, ValueRange> CLIENT_KEYS =
      Map.of(
          "producer_byte_rate", new ValueRange((double) Long.MAX_VALUE, true),
          "consumer_byte_rate", new ValueRange((double) Long.MAX_VALUE, true),
          "request_percentage", new ValueRange(Double.MAX_VALUE, false),
          "controller_mutation_rate", new ValueRange(Double.MAX_VALUE, false));
  private static final Map<String, ValueRange> IP_KEYS =
      Map.of("connection_creation_rate", new ValueRange(Integer.MAX_VALUE, true));

  /** The host names of the request that resolve. A stock broker fails to apply any other. */
  private final Set<String> resolvedNames;

  AlterClientQuotasHandler() {
    this(Set.of());
  }

  private AlterClientQuotasHandler(Set<String> resolvedNames) {
    this.resolvedNames = resolvedNames;
  }

  @Override
  public @Nullable Supplier<RequestHandler<AlterClientQuotasRequest, AlterClientQuotasResponse>>
      findPreparation(AlterClientQuotasRequest request, RequestContext context) {
    List<String> hostNames =
        request.entries().stream()
            .flatMap(entry -> entry.entity().stream())
            .filter(AlterClientQuotasHandler::isHostName)
            .map(part -> Objects.requireNonNull(part.entityName()))
            .distinct()
            .toList();
    if (hostNames.isEmpty() || !context.caller().isAllowedOnCluster(AclOperation.ALTER_CONFIGS)) {
      return null;
    }
    return () ->
        new AlterClientQuotasHandler(
            Set.copyOf(hostNames.stream().filter(AlterClientQuotasHandler::isResolvable).toList()));
  }

  @Override
  public Class<AlterClientQuotasRequest> getRequestType() {
    return AlterClientQuotasRequest.class;
  }

  @Override
  public AlterClientQuotasResponse handle(
      AlterClientQuotasRequest request, RequestContext context, ChangeSet changes) {
    context.requireClusterAccess(AclOperation.ALTER_CONFIGS);
    List<Entry> results = new ArrayList<>();
    List<ClientQuotaRecord> records = new ArrayList<>();
    for (List<AlterClientQuotasRequest.Entry> group :
        RequestItems.groupByKey(request.entries(), entry -> new QuotaEntity(entry.entity()))) {
      var entity = new QuotaEntity(group.getFirst().entity());
      try {
        RequestItems.checkUnique(group);
        records.addAll(createRecords(entity, group.getFirst().ops(), changes.getImage()));
        results.add(new Entry(ErrorCode.NONE.code(), null, entity.parts()));
      } catch (ApiException e) {
        results.add(new Entry(e.error().code(), e.getMessage(), entity.parts()));
      }
    }
    if (!request.validateOnly()) {
      records.forEach(changes::append);
    }
    return new AlterClientQuotasResponse(0, results);
  }

  @Override
  public Priority getPriority(AlterClientQuotasRequest request) {
    return Priority.forRecordCount(request.entries().size());
  }

  private List<ClientQuotaRecord> createRecords(
      QuotaEntity entity, List<Operation> operations, MetadataView image) {
    requireValidRequest(
        RequestItems.groupByKey(operations, Operation::key).size() == operations.size(),
        "The request lists a quota key more than once.");
    Map<String, ValueRange> ranges = selectValueRanges(entity, image.quotas().containsKey(entity));
    Map<String, Double> current = image.quotas().getOrDefault(entity, Collections.emptySortedMap());
    List<ClientQuotaRecord> records = new ArrayList<>();
    for (Operation operation : operations) {
      if (!operation.remove()) {
        validateValue(operation, ranges);
      }
      Double value = operation.remove() ? null : operation.value();
      if (!Objects.equals(value, current.get(operation.key()))) {
        records.add(
            new ClientQuotaRecord(
                entity.parts(), operation.key(), value == null ? 0 : value, value == null));
      }
    }
    return records;
  }

  private Map<String, ValueRange> selectValueRanges(QuotaEntity entity, boolean isStored) {
    Set<String> types = new HashSet<>();
    for (QuotaEntityPart part : entity.parts()) {
      String name = part.entityName();
      requireValidRequest(
          QuotaEntity.TYPES.contains(part.entityType()) && types.add(part.entityType()),
          () -> "Entity types must be distinct members of " + QuotaEntity.TYPES);
      requireValidRequest(name == null || !name.isEmpty(), "An entity name must not be empty.");
      requireValidRequest(
          isStored || !isHostName(part) || resolvedNames.contains(name),
          "The name of an ip entity must be an IP address or a host name that resolves.");
    }
    requireValidRequest(
        !types.isEmpty() && (types.size() == 1 || !types.contains(QuotaEntity.IP)),
        "An entity is a user, a client-id, both, or an ip alone.");
    return types.contains(QuotaEntity.IP) ? IP_KEYS : CLIENT_KEYS;
  }

  private static boolean isHostName(QuotaEntityPart part) {
    String name = part.entityName();
    return part.entityType().equals(QuotaEntity.IP)
        && name != null
        && !NetUtil.isValidIpV4Address(name)
        && !NetUtil.isValidIpV6Address(name);
  }

  private static boolean isResolvable(String hostName) {
    try {
      return InetAddress.getAllByName(hostName).length > 0;
    } catch (UnknownHostException _) {
      return false;
    }
  }

  private static void validateValue(Operation operation, Map<String, ValueRange> ranges) {
    ValueRange range = ranges.get(operation.key());
    if (range == null) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "A quota key of this entity must be one of " + new TreeSet<>(ranges.keySet()));
    }
    double value = operation.value();
    requireValidRequest(
        value > 0 && value <= range.maximum(),
        () ->
            "%s=%s must be above 0 and at most %s."
                .formatted(operation.key(), value, range.maximum()));
    requireValidRequest(
        !range.isIntegral() || value % 1 <= INTEGRAL_TOLERANCE,
        () -> "%s=%s must be an integer.".formatted(operation.key(), value));
  }
}
