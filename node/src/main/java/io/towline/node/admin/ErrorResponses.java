package io.towline.node.admin;

import io.towline.protocol.Api;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.admin.AlterClientQuotasRequest;
import io.towline.protocol.message.admin.AlterClientQuotasResponse;
import io.towline.protocol.message.admin.AlterConfigsRequest;
import io.towline.protocol.message.admin.AlterConfigsResponse;
import io.towline.protocol.message.admin.AlterConfigsResult;
import io.towline.protocol.message.admin.AlterUserScramCredentialsRequest;
import io.towline.protocol.message.admin.AlterUserScramCredentialsResponse;
import io.towline.protocol.message.admin.AlteredResource;
import io.towline.protocol.message.admin.CreateAclsRequest;
import io.towline.protocol.message.admin.CreateAclsResponse;
import io.towline.protocol.message.admin.CreateDelegationTokenRequest;
import io.towline.protocol.message.admin.CreateDelegationTokenResponseBuilder;
import io.towline.protocol.message.admin.DeleteAclsRequest;
import io.towline.protocol.message.admin.DeleteAclsResponse;
import io.towline.protocol.message.admin.ExpireDelegationTokenRequest;
import io.towline.protocol.message.admin.ExpireDelegationTokenResponse;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.admin.IncrementalAlterConfigsResponse;
import io.towline.protocol.message.admin.RenewDelegationTokenRequest;
import io.towline.protocol.message.admin.RenewDelegationTokenResponse;
import io.towline.protocol.message.admin.UpdateFeaturesRequest;
import io.towline.protocol.message.admin.UpdateFeaturesResponse;
import io.towline.protocol.message.cluster.UnregisterBrokerRequest;
import io.towline.protocol.message.cluster.UnregisterBrokerResponse;
import io.towline.protocol.message.cluster.UnregisterControllerRequest;
import io.towline.protocol.message.cluster.UnregisterControllerResponse;
import io.towline.protocol.message.quorum.AddRaftVoterRequest;
import io.towline.protocol.message.quorum.AddRaftVoterResponse;
import io.towline.protocol.message.quorum.DescribeQuorumRequest;
import io.towline.protocol.message.quorum.DescribeQuorumResponseBuilder;
import io.towline.protocol.message.quorum.RemoveRaftVoterRequest;
import io.towline.protocol.message.quorum.RemoveRaftVoterResponse;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsResponse;
import io.towline.protocol.message.topic.CreatePartitionsRequest;
import io.towline.protocol.message.topic.CreatePartitionsResponse;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.CreateTopicsResponse;
import io.towline.protocol.message.topic.CreateTopicsResponseBuilder;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsResponse;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.protocol.message.topic.ElectLeadersResponse;
import io.towline.protocol.message.topic.ListPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.ListPartitionReassignmentsResponse;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds the responses in which a whole admin change has failed, for controllers and brokers. */
public final class ErrorResponses {
  private ErrorResponses() {}

  /** Throws {@link IllegalArgumentException} unless brokers forward {@code request} for clients. */
  public static <R extends Response> R createResponse(
      Request<R> request, ErrorCode error, @Nullable String message) {
    return Api.forRequest(request)
        .responseCodec()
        .type()
        .cast(buildResponse(request, error.code(), message));
  }

  private static Response buildResponse(Request<?> failed, short code, @Nullable String message) {
    return switch (failed) {
      case CreateTopicsRequest request ->
          new CreateTopicsResponse(
              0,
              mapItems(
                  request.topics(),
                  topic ->
                      new CreateTopicsResponseBuilder.Topic()
                          .setName(topic.name())
                          .setErrorCode(code)
                          .setErrorMessage(message)
                          .build()));
      case DeleteTopicsRequest request ->
          new DeleteTopicsResponse(
              0,
              mapItems(
                  request.listReferences(),
                  topic ->
                      new DeleteTopicsResponse.Topic(
                          topic.name(), topic.topicId(), code, message)));
      case CreatePartitionsRequest request ->
          new CreatePartitionsResponse(
              0,
              mapItems(
                  request.topics(),
                  topic -> new CreatePartitionsResponse.Topic(topic.name(), code, message)));
      case AlterPartitionReassignmentsRequest request -> buildReassignments(request, code, message);
      case ElectLeadersRequest request -> buildElections(request, code, message);
      case AlterConfigsRequest request ->
          new AlterConfigsResponse(0, buildConfigs(request.resources(), code, message));
      case IncrementalAlterConfigsRequest request ->
          new IncrementalAlterConfigsResponse(0, buildConfigs(request.resources(), code, message));
      case CreateAclsRequest request ->
          new CreateAclsResponse(
              0, mapItems(request.creations(), _ -> new CreateAclsResponse.Result(code, message)));
      case DeleteAclsRequest request ->
          new DeleteAclsResponse(
              0,
              mapItems(
                  request.filters(),
                  _ -> new DeleteAclsResponse.FilterResult(code, message, List.of())));
      case AlterClientQuotasRequest request ->
          new AlterClientQuotasResponse(
              0,
              mapItems(
                  request.entries(),
                  entry -> new AlterClientQuotasResponse.Entry(code, message, entry.entity())));
      case AlterUserScramCredentialsRequest request ->
          new AlterUserScramCredentialsResponse(
              0,
              mapItems(
                  request.listUserNames(),
                  name -> new AlterUserScramCredentialsResponse.Result(name, code, message)));
      case CreateDelegationTokenRequest _ ->
          new CreateDelegationTokenResponseBuilder()
              .setErrorCode(code)
              .setIssueTimestampMs(-1)
              .setExpiryTimestampMs(-1)
              .setMaxTimestampMs(-1)
              .build();
      case RenewDelegationTokenRequest _ -> new RenewDelegationTokenResponse(code, -1, 0);
      case ExpireDelegationTokenRequest _ -> new ExpireDelegationTokenResponse(code, -1, 0);
      case UpdateFeaturesRequest _ -> new UpdateFeaturesResponse(0, code, message, List.of());
      case UnregisterBrokerRequest _ -> new UnregisterBrokerResponse(0, code, message);
      case UnregisterControllerRequest _ -> new UnregisterControllerResponse(0, code, message);
      case AddRaftVoterRequest _ -> new AddRaftVoterResponse(0, code, message);
      case RemoveRaftVoterRequest _ -> new RemoveRaftVoterResponse(0, code, message);
      case ListPartitionReassignmentsRequest _ ->
          new ListPartitionReassignmentsResponse(0, code, message, List.of());
      case DescribeQuorumRequest _ ->
          new DescribeQuorumResponseBuilder().setErrorCode(code).build();
      default ->
          throw new IllegalArgumentException(
              "No error response is defined for " + Api.forRequest(failed).key());
    };
  }

  private static Response buildReassignments(
      AlterPartitionReassignmentsRequest request, short code, @Nullable String message) {
    return new AlterPartitionReassignmentsResponse(
        0,
        request.allowReplicationFactorChange(),
        code,
        message,
        mapItems(
            request.topics(),
            topic ->
                new AlterPartitionReassignmentsResponse.Topic(
                    topic.name(),
                    mapItems(
                        topic.partitions(),
                        partition ->
                            new AlterPartitionReassignmentsResponse.Partition(
                                partition.partitionIndex(), code, message)))));
  }

  private static Response buildElections(
      ElectLeadersRequest request, short code, @Nullable String message) {
    List<ElectLeadersRequest.Topic> topics =
        Objects.requireNonNullElse(request.topicPartitions(), List.of());
    return new ElectLeadersResponse(
        0,
        code,
        mapItems(
            topics,
            topic ->
                new ElectLeadersResponse.Topic(
                    topic.topic(),
                    IntStream.of(topic.partitions())
                        .mapToObj(index -> new ElectLeadersResponse.Partition(index, code, message))
                        .toList())));
  }

  private static List<AlterConfigsResult> buildConfigs(
      List<? extends AlteredResource> resources, short code, @Nullable String message) {
    return mapItems(
        resources,
        resource ->
            new AlterConfigsResult(
                code, message, resource.resourceType(), resource.resourceName()));
  }

  private static <T, U> List<U> mapItems(List<T> items, Function<T, U> mapper) {
    return items.stream().map(mapper).toList();
  }
}
