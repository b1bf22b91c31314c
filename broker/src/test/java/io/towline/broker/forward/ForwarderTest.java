package io.towline.broker.forward;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.broker.ScriptedLink;
import io.towline.broker.ScriptedLink.Sent;
import io.towline.broker.lifecycle.MetadataApplier;
import io.towline.broker.metadata.MetadataReadIndex;
import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.MetadataBatchBuilder;
import io.towline.network.Authorizer;
import io.towline.network.Caller;
import io.towline.network.ConnectionException;
import io.towline.node.PeerCapabilities;
import io.towline.node.follower.MetadataUpdate;
import io.towline.protocol.Api;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import io.towline.protocol.Request;
import io.towline.protocol.RequestHeader;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.extension.EnvelopeSignals;
import io.towline.protocol.extension.EpochFence;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.admin.AlterClientQuotasRequest;
import io.towline.protocol.message.admin.AlterConfigsRequest;
import io.towline.protocol.message.admin.AlterUserScramCredentialsRequest;
import io.towline.protocol.message.admin.CreateAclsRequest;
import io.towline.protocol.message.admin.CreateAclsRequestBuilder;
import io.towline.protocol.message.admin.CreateDelegationTokenRequest;
import io.towline.protocol.message.admin.DeleteAclsRequest;
import io.towline.protocol.message.admin.DeleteAclsRequestBuilder;
import io.towline.protocol.message.admin.ExpireDelegationTokenRequest;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.admin.IncrementalAlterConfigsResponse;
import io.towline.protocol.message.admin.RenewDelegationTokenRequest;
import io.towline.protocol.message.admin.UpdateFeaturesRequest;
import io.towline.protocol.message.cluster.AllocateProducerIdsResponseBuilder;
import io.towline.protocol.message.cluster.UnregisterBrokerRequest;
import io.towline.protocol.message.cluster.UnregisterControllerRequest;
import io.towline.protocol.message.common.ApiVersionsResponseBuilder;
import io.towline.protocol.message.common.EnvelopeRequest;
import io.towline.protocol.message.common.EnvelopeResponse;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.protocol.message.quorum.DescribeQuorumRequest;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.quorum.DescribeQuorumResponseBuilder;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.message.topic.CreatePartitionsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsResponse;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.protocol.metadata.AccessControlEntryRecordBuilder;
import io.towline.protocol.metadata.ClientQuotaRecord;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.DelegationTokenRecordBuilder;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.NoOpRecord;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.metadata.RemoveAccessControlEntryRecord;
import io.towline.protocol.metadata.RemoveDelegationTokenRecord;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.protocol.metadata.RemoveUserScramCredentialRecord;
import io.towline.protocol.metadata.TopicRecord;
import io.towline.protocol.metadata.UnregisterBrokerRecord;
import io.towline.protocol.metadata.UnregisterControllerRecord;
import io.towline.protocol.record.RecordBatch;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ForwarderTest {
  private static final Caller CALLER =
      new Caller(Principal.ANONYMOUS, InetAddress.getLoopbackAddress(), Authorizer.DISABLED);
  private static final Uuid TOPIC_ID = new Uuid(7, 7);
  private static final DeleteTopicsRequest DELETION =
      new DeleteTopicsRequest(List.of(new DeleteTopicsRequest.Topic("a", Uuid.ZERO)), List.of(), 0);
  private static final EnvelopeResponse NOT_CONTROLLER =
      new EnvelopeResponse(null, ErrorCode.NOT_CONTROLLER.code());
  private static final int STOCK_ID = 3;
  private static final int CORRELATION_ID = 77;

  /** Longer than every backoff and poll interval. */
  private static final int STEP_MS = 300;

  private final ScriptedLink link = new ScriptedLink();
  private final List<Runnable> applierTasks = new ArrayList<>();
  private final MetadataApplier applier = new MetadataApplier(applierTasks::add);
  private final Forwarder forwarder = new Forwarder(link, 101, applier);
  private MetadataImage image = MetadataImage.EMPTY;

  @BeforeEach
  void createMetadata() {
    MetadataImageBuilder builder = image.toBuilder();
    builder.replay(new FeatureLevelRecord("metadata.version", MetadataVersion.LATEST.level()));
    builder.replay(new TopicRecord("a", TOPIC_ID));
    for (int nodeId = 1; nodeId < STOCK_ID; nodeId++) {
      builder.replay(
          new RegisterControllerRecord(
              nodeId,
              IncarnationIds.generate(new SplittableRandom(nodeId)),
              false,
              List.of(),
              List.of()));
    }
    image = builder.build();
    commitRecord(1, new NoOpRecord());
  }

  static Stream<Arguments> listChangesWithTheirRecords() {
    var move =
        new AlterPartitionReassignmentsRequest.Topic(
            "a", List.of(new AlterPartitionReassignmentsRequest.Partition(0, null)));
    var election =
        new PartitionChangeRecordBuilder()
            .setTopicId(TOPIC_ID)
            .setPartitionId(0)
            .setLeader(1)
            .build();
    var config = new ConfigRecord(ConfigResource.TOPIC, "a", "retention.ms", "1");
    return Stream.of(
        Arguments.of(DELETION, new RemoveTopicRecord(TOPIC_ID)),
        Arguments.of(
            new DeleteTopicsRequest(
                List.of(new DeleteTopicsRequest.Topic(null, TOPIC_ID)), List.of(), 0),
            new RemoveTopicRecord(TOPIC_ID)),
        Arguments.of(buildCreation("b", 1), new TopicRecord("b", new Uuid(8, 8))),
        Arguments.of(
            new CreatePartitionsRequest(
                List.of(new CreatePartitionsRequest.Topic("a", 2, null)), 0, false),
            new PartitionRecordBuilder().setTopicId(TOPIC_ID).build()),
        Arguments.of(
            new AlterPartitionReassignmentsRequest(0, true, List.of(move)),
            new PartitionChangeRecordBuilder()
                .setTopicId(TOPIC_ID)
                .setPartitionId(0)
                .setReplicas(new int[] {1})
                .build()),
        Arguments.of(new ElectLeadersRequest((byte) 0, null, 0), election),
        Arguments.of(
            new ElectLeadersRequest(
                (byte) 0, List.of(new ElectLeadersRequest.Topic("a", new int[] {0})), 0),
            election),
        Arguments.of(
            new AlterConfigsRequest(
                List.of(new AlterConfigsRequest.Resource(ConfigResource.TOPIC, "a", List.of())),
                false),
            config),
        Arguments.of(
            new IncrementalAlterConfigsRequest(
                List.of(
                    new IncrementalAlterConfigsRequest.Resource(
                        ConfigResource.TOPIC, "a", List.of())),
                false),
            config),
        Arguments.of(
            new CreateAclsRequest(
                List.of(new CreateAclsRequestBuilder.Creation().setPrincipal("User:a").build())),
            new AccessControlEntryRecordBuilder().setPrincipal("User:a").build()),
        Arguments.of(buildAclDeletion(1), new RemoveAccessControlEntryRecord(TOPIC_ID)),
        Arguments.of(
            new AlterClientQuotasRequest(
                List.of(new AlterClientQuotasRequest.Entry(List.of(), List.of())), false),
            new ClientQuotaRecord(List.of(), "key", 1, false)),
        Arguments.of(
            new AlterUserScramCredentialsRequest(
                List.of(new AlterUserScramCredentialsRequest.Deletion("user", (byte) 1)),
                List.of()),
            new RemoveUserScramCredentialRecord("user", (byte) 1)),
        Arguments.of(
            new CreateDelegationTokenRequest(null, null, List.of(), 1),
            new DelegationTokenRecordBuilder().build()),
        Arguments.of(
            new RenewDelegationTokenRequest(new byte[1], 1),
            new DelegationTokenRecordBuilder().build()),
        Arguments.of(
            new ExpireDelegationTokenRequest(new byte[1], -1),
            new RemoveDelegationTokenRecord("token")),
        Arguments.of(
            new UpdateFeaturesRequest(0, List.of(), false),
            new FeatureLevelRecord("group.version", (short) 1)),
        Arguments.of(new UnregisterBrokerRequest(5), new UnregisterBrokerRecord(5, 1)),
        Arguments.of(new UnregisterControllerRequest(5), new UnregisterControllerRecord(5)));
  }

  @ParameterizedTest
  @MethodSource("listChangesWithTheirRecords")
  void resendsUntilTheLogHasARecordOfTheRequest(Request<?> request, MetadataRecord record) {
    CompletableFuture<?> response = forwardRequest(request);
    assertThat(EpochFence.parseEpoch(takeRequest().clientId())).isEqualTo(1);
    link.electLeader(2, 2);
    assertThat(link.takeRequests(STEP_MS)).isEmpty();
    commitRecord(2, new TopicRecord("unrelated", new Uuid(9, 9)));
    assertThat(EpochFence.parseEpoch(takeRequest().clientId())).isEqualTo(2);

    commitRecord(2, record);
    electLeader(1, 3);
    assertThat(link.takeRequests(Attempt.OUTCOME_TIMEOUT_MS)).isEmpty();
    assertTimedOut(response);
  }

  @Test
  void resendsAnUnsentOrRefusedRequestWithoutAnyCommit() {
    var _ = forwardRequest(buildAclDeletion(500));
    takeRequest()
        .response()
        .completeExceptionally(
            new ConnectionException(ConnectionException.Reason.REFUSED, "refused").toUnsent());
    takeRequest().response().complete(EnvelopeSignals.createFinalRefusal());
    assertThat(takeRequest().request()).isInstanceOf(EnvelopeRequest.class);
  }

  @Test
  void doesNotResendWhileTheFirstCopyCanStillExecute() {
    var response = forwardRequest(DELETION);
    resetConnection();
    commitRecord(1, new NoOpRecord());
    assertThat(link.takeRequests(Attempt.OUTCOME_TIMEOUT_MS)).isEmpty();
    assertTimedOut(response);
  }

  @Test
  void doesNotResendAfterASnapshotHasHiddenRecords() {
    var response = forwardRequest(DELETION);
    resetConnection();
    image = image.withEndOffset(1_000);
    forwarder.getLogListener().handleReplay(List.of(), image);
    electLeader(2, 2);
    assertThat(link.takeRequests(STEP_MS)).isEmpty();
    assertTimedOut(response);
  }

  @Test
  void doesNotResendALargeRequestOnWhichAControllerEnded() {
    var response = forwardRequest(buildAclDeletion(500));
    resetConnection();
    electLeader(2, 2);
    assertThat(link.takeRequests(STEP_MS)).isEmpty();
    assertTimedOut(response);
  }

  @Test
  void doesNotResendASmallRequestOnWhichTwoControllersEnded() {
    var response = forwardRequest(DELETION);
    resetConnection();
    electLeader(2, 2);
    resetConnection();
    electLeader(1, 3);
    assertThat(link.takeRequests(STEP_MS)).isEmpty();
    assertTimedOut(response);
  }

  /** As node 2, stock leads before its registration has replaced that of a Towline process. */
  @ParameterizedTest
  @ValueSource(ints = {STOCK_ID, 2})
  void doesNotTrustNotControllerFromAStockController(int nodeId) {
    electLeader(nodeId, 2);
    var response = forwardRequest(DELETION);
    takeRequest().response().complete(NOT_CONTROLLER);
    link.answerRequest(
        STEP_MS, DescribeQuorumRequest.class, describeQuorum(2, image.endOffset() + 2));
    commitRecord(2, new NoOpRecord());
    assertThat(link.takeRequests(STEP_MS)).isEmpty();
    commitRecord(2, new RemoveTopicRecord(TOPIC_ID));
    assertThat(link.takeRequests(STEP_MS)).isEmpty();
    assertTimedOut(response);
  }

  @Test
  void doesNotResendWhatASilentStockControllerMayStillReceive() {
    electLeader(STOCK_ID, 2);
    var response = forwardRequest(DELETION);
    var _ = takeRequest();
    electLeader(1, 3);
    assertThat(link.takeRequests(Attempt.OUTCOME_TIMEOUT_MS))
        .noneMatch(sent -> sent.request() instanceof EnvelopeRequest);
    assertTimedOut(response);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendsAnUnansweredChangeOnlyIfTheConnectionsPeerIsTowline(boolean isTowline) {
    // Stock may have replaced node 2, whose registration is that of a Towline process.
    link.setHandshake(
        new ApiVersionsResponseBuilder()
            .setSupportedFeatures(
                isTowline ? List.of(PeerCapabilities.getHandshakeFeature()) : List.of())
            .build());
    electLeader(2, 2);
    var _ = forwardRequest(DELETION);
    // Neither a response nor the connection's close arrives.
    var _ = takeRequest();
    electLeader(1, 3);

    boolean isResent =
        link.takeRequests(Attempt.OUTCOME_TIMEOUT_MS).stream()
            .anyMatch(sent -> sent.request() instanceof EnvelopeRequest);
    assertThat(isResent).isEqualTo(isTowline);
  }

  @ParameterizedTest
  @CsvSource({"false, 3, false", "true, 2, false", "true, 3, true"})
  void resendsAfterRefusedProbesOnlyIfTheTargetHasClosedTheConnectionAndIsDeposed(
      boolean isReset, int leaderEpoch, boolean isResendExpected) {
    electLeader(STOCK_ID, 2);
    var _ = forwardRequest(DELETION);
    if (isReset) {
      resetConnection();
    } else {
      var _ = takeRequest();
    }
    electLeader(leaderEpoch == 2 ? STOCK_ID : 1, leaderEpoch);

    boolean isResent = false;
    for (int elapsedMs = 0; elapsedMs < Attempt.OUTCOME_TIMEOUT_MS; elapsedMs += STEP_MS) {
      for (Sent sent : link.takeRequests(STEP_MS)) {
        switch (sent.request()) {
          case EnvelopeRequest _ -> isResent = true;
          case DescribeQuorumRequest _ ->
              sent.response().complete(describeQuorum(leaderEpoch, image.endOffset()));
          default ->
              sent.response()
                  .completeExceptionally(
                      new ConnectionException(ConnectionException.Reason.REFUSED, "refused"));
        }
      }
      commitRecord(leaderEpoch, new NoOpRecord());
    }

    assertThat(isResent).isEqualTo(isResendExpected);
  }

  @Test
  void doesNotResendForAClientThatHasLeft() {
    var response = forwarder.relayRequest(DELETION, (short) 6, encodeFrame(DELETION), CALLER);
    Sent first = takeRequest();
    response.cancel(false);
    first.response().complete(EnvelopeSignals.createFinalRefusal());
    assertThat(link.takeRequests(STEP_MS)).isEmpty();
  }

  @Test
  void resetsTheConnectionOfAClientThatHasLeft() {
    var response = forwarder.relayRequest(DELETION, (short) 6, encodeFrame(DELETION), CALLER);
    takeRequest();
    response.cancel(false);
    link.advanceTime(0);
    assertThat(link.getCloseCount()).isEqualTo(1);
  }

  @Test
  void sendsTheOffsetFromBeforeItConfirmedTheClient() {
    var isConnected = new CompletableFuture<Boolean>();
    long endOffset = image.endOffset();
    var _ =
        forwarder.relayRequest(
            DELETION, (short) 6, encodeFrame(DELETION), CALLER, _ -> isConnected);
    assertThat(takeEnvelopes()).isEmpty();
    commitRecord(1, new NoOpRecord());
    isConnected.complete(true);

    Sent sent = takeRequest();
    byte[] frame = ((EnvelopeRequest) sent.request()).requestData();
    assertThat(EpochFence.isOrdered(sent.clientId())).isTrue();
    assertThat(RequestHeader.read(new WireReader(ByteBuffer.wrap(frame))).correlationId())
        .isEqualTo(endOffset);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendsAfterAConflictOnlyIfTheClientIsConnected(boolean isConnected) {
    var response =
        forwarder.relayRequest(
            DELETION,
            (short) 6,
            encodeFrame(DELETION),
            CALLER,
            hasConflict -> CompletableFuture.completedFuture(isConnected || !hasConflict));
    takeRequest().response().complete(EnvelopeSignals.createConflictRefusal());

    assertThat(link.takeRequests(0)).hasSize(isConnected ? 1 : 0);
    assertThat(response.isCompletedExceptionally()).isEqualTo(!isConnected);
  }

  @Test
  void confirmsTheClientOnceBeforeItReachesTheLinksThread() {
    var checkCount = new AtomicInteger();
    forwardWithCountedChecks(checkCount);
    assertThat(checkCount).hasValue(1);
    takeRequest();
    assertThat(checkCount).hasValue(1);
  }

  /** The controller of a later epoch does not know the changes that arrived in an earlier one. */
  @Test
  void confirmsTheClientAgainIfTheEpochHasChanged() {
    var checkCount = new AtomicInteger();
    forwardWithCountedChecks(checkCount);
    electLeader(1, 2);
    assertThat(EpochFence.parseEpoch(takeRequest().clientId())).isEqualTo(2);
    assertThat(checkCount).hasValue(2);
  }

  @Test
  void confirmsTheClientAgainAfterAWaitForAConnection() {
    for (int index = 0; index < ConnectionPool.MAX_CONNECTIONS_PER_CLASS; index++) {
      var _ = forwardRequest(DELETION);
    }
    var checkCount = new AtomicInteger();
    forwardWithCountedChecks(checkCount);
    byte[] frame = encodeResponse(DELETION, new DeleteTopicsResponse(0, List.of()));
    takeEnvelopes()
        .getFirst()
        .response()
        .complete(new EnvelopeResponse(frame, ErrorCode.NONE.code()));
    takeRequest();
    assertThat(checkCount).hasValue(2);
  }

  private void forwardWithCountedChecks(AtomicInteger checkCount) {
    var _ =
        forwarder.relayRequest(
            DELETION,
            (short) 6,
            encodeFrame(DELETION),
            CALLER,
            _ -> {
              checkCount.incrementAndGet();
              return CompletableFuture.completedFuture(true);
            });
  }

  @Test
  void sendsASmallRequestWhileBulkOnesWaitForConnections() {
    for (int index = 0; index < 100; index++) {
      var _ = forwardRequest(buildCreation("bulk-" + index, 1_000));
    }
    assertThat(takeEnvelopes()).hasSize(ConnectionPool.MAX_CONNECTIONS_PER_CLASS);
    var _ = forwardRequest(DELETION);
    assertThat(takeEnvelopes()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, Integer.MAX_VALUE - 1, (1L << 32) - 1})
  void repliesOnceItHasItsOwnChangeWithoutAQuery(long startOffset) {
    image = image.withEndOffset(startOffset);
    forwarder.getLogListener().handleReplay(List.of(), image);
    var response = forwardRequest(DELETION);
    byte[] frame = encodeResponse(DELETION, new DeleteTopicsResponse(0, List.of()));
    EnvelopeSignals.writeCommitOffset(frame, startOffset + 2);
    takeRequest().response().complete(new EnvelopeResponse(frame, ErrorCode.NONE.code()));
    commitRecord(1, new NoOpRecord());
    assertThat(link.takeRequests(STEP_MS)).isEmpty();
    assertThat(response).isNotDone();
    commitRecord(1, new RemoveTopicRecord(TOPIC_ID));
    assertThat(response).isCompleted();
  }

  @Test
  void waitsForTheHighWatermarkIfTheResponseHasNoOffset() {
    var response = forwardRequest(DELETION);
    byte[] frame = encodeResponse(DELETION, new DeleteTopicsResponse(0, List.of()));
    takeRequest().response().complete(new EnvelopeResponse(frame, ErrorCode.NONE.code()));
    link.answerRequest(STEP_MS, DescribeQuorumRequest.class, describeQuorum(2, -1));
    link.answerRequest(
        STEP_MS, DescribeQuorumRequest.class, describeQuorum(2, image.endOffset() + 1));
    assertThat(response).isNotDone();
    commitRecord(1, new RemoveTopicRecord(TOPIC_ID));
    assertThat(response).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForItsReplicasOnlyIfItLeadsTheConfiguredTopic(boolean isLeader) {
    int[] replicas = {101, 102};
    MetadataImageBuilder builder = image.toBuilder();
    builder.replay(
        new PartitionRecordBuilder()
            .setTopicId(TOPIC_ID)
            .setPartitionId(0)
            .setReplicas(replicas)
            .setIsr(replicas)
            .setLeader(isLeader ? 101 : 102)
            .build());
    image = builder.build();
    applier.start(_ -> true, _ -> {}, _ -> {});
    var request =
        new IncrementalAlterConfigsRequest(
            List.of(
                new IncrementalAlterConfigsRequest.Resource(ConfigResource.TOPIC, "a", List.of())),
            false);
    var response = forwardRequest(request);
    byte[] frame = encodeResponse(request, new IncrementalAlterConfigsResponse(0, List.of()));
    EnvelopeSignals.writeCommitOffset(frame, image.endOffset() + 1);
    takeRequest().response().complete(new EnvelopeResponse(frame, ErrorCode.NONE.code()));
    commitRecord(1, new ConfigRecord(ConfigResource.TOPIC, "a", "max.message.bytes", "1"));
    assertThat(response.isDone()).isEqualTo(!isLeader);
    applierTasks.forEach(Runnable::run);
    assertThat(response).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmsNoMetadataAfterAFailedQuery(boolean isDenied) {
    var confirmation = forwarder.getReadIndex().confirmCurrent(applier.getAppliedImage());
    ErrorCode error =
        isDenied ? ErrorCode.CLUSTER_AUTHORIZATION_FAILED : ErrorCode.UNKNOWN_SERVER_ERROR;

    failQuorumQuery(error);
    if (isDenied) {
      link.answerRequest(
          STEP_MS,
          FetchRequest.class,
          new FetchResponseBuilder().setErrorCode(error.code()).build());
    }

    assertThat(confirmation).isCompletedWithValue(false);
  }

  @Test
  void confirmsNoLaggingMetadataWithoutDescribeOnTheCluster() {
    applier.start(_ -> true, _ -> {}, _ -> {});
    // The applier has not run, so the replicas lack this record.
    commitRecord(1, new ConfigRecord(ConfigResource.TOPIC, "a", "retention.ms", "-1"));
    var confirmation = forwarder.getReadIndex().confirmCurrent(applier.getAppliedImage());
    var partition =
        new FetchResponseBuilder.Partition().setHighWatermark(image.endOffset()).build();
    var topic = new FetchResponse.Topic("", Uuid.METADATA_TOPIC_ID, List.of(partition));

    failQuorumQuery(ErrorCode.CLUSTER_AUTHORIZATION_FAILED);
    link.answerRequest(
        STEP_MS,
        FetchRequest.class,
        new FetchResponseBuilder().setResponses(List.of(topic)).build());

    assertThat(confirmation).isNotDone();
    applierTasks.forEach(Runnable::run);
    assertThat(confirmation).isCompletedWithValue(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmsMetadataUnderAStockControllerOnlyAfterACommit(boolean isDeposed) {
    MetadataImageBuilder builder = image.toBuilder();
    builder.replay(new RegisterBrokerRecordBuilder().setBrokerId(101).build());
    image = builder.build();
    applier.start(_ -> true, _ -> {}, _ -> {});
    electLeader(STOCK_ID, 2);
    applierTasks.forEach(Runnable::run);

    var confirmation = forwarder.getMetadataConfirmer().confirmCurrent();
    var offset = forwarder.getMetadataConfirmer().queryOffset();
    for (int elapsedMs = 0; elapsedMs < 3 * MetadataReadIndex.TIMEOUT_MS; elapsedMs += STEP_MS) {
      for (Sent sent : link.takeRequests(STEP_MS)) {
        if (sent.request() instanceof DescribeQuorumRequest) {
          sent.response().complete(describeQuorum(2, image.endOffset()));
        } else if (!isDeposed) {
          sent.response().complete(new AllocateProducerIdsResponseBuilder().build());
        }
      }
    }

    assertThat(confirmation).isCompletedWithValue(!isDeposed);
    assertThat(offset)
        .isCompletedWithValue(isDeposed ? MetadataReadIndex.UNKNOWN_OFFSET : image.endOffset());
  }

  private void failQuorumQuery(ErrorCode error) {
    link.takeRequests(STEP_MS)
        .getFirst()
        .response()
        .complete(new DescribeQuorumResponseBuilder().setErrorCode(error.code()).build());
  }

  private static <R extends Response> ByteBuffer encodeFrame(Request<R> request) {
    var writer = new WireWriter();
    Api<Request<R>, R> api = Api.forRequest(request);
    api.writeRequest(writer, api.maxVersion(), CORRELATION_ID, "client", request);
    return writer.toBuffer();
  }

  /** Echoes the correlation id of a request that was sent at the current offset. */
  private <R extends Response> byte[] encodeResponse(Request<R> request, R response) {
    var writer = new WireWriter();
    Api<Request<R>, R> api = Api.forRequest(request);
    api.writeResponse(writer, api.maxVersion(), (int) image.endOffset(), response);
    byte[] frame = new byte[writer.sizeBytes()];
    writer.toBuffer().get(frame);
    return frame;
  }

  private <R extends Response> CompletableFuture<R> forwardRequest(Request<R> request) {
    Api<Request<R>, R> api = Api.forRequest(request);
    return forwarder
        .relayRequest(request, api.maxVersion(), encodeFrame(request), CALLER)
        .thenApply(body -> api.responseCodec().decode(body, api.maxVersion()));
  }

  private List<Sent> takeEnvelopes() {
    return link.takeRequests(STEP_MS).stream()
        .filter(sent -> sent.request() instanceof EnvelopeRequest)
        .toList();
  }

  private Sent takeRequest() {
    List<Sent> envelopes = takeEnvelopes();
    assertThat(envelopes).hasSize(1);
    return envelopes.getFirst();
  }

  private void resetConnection() {
    takeRequest()
        .response()
        .completeExceptionally(new ConnectionException(ConnectionException.Reason.RESET, "reset"));
  }

  private void electLeader(int nodeId, int epoch) {
    link.electLeader(nodeId, epoch);
    commitRecord(epoch, new NoOpRecord());
  }

  /** Delivers {@code record} without replaying it, so that it need not fit the image. */
  private void commitRecord(int epoch, MetadataRecord record) {
    RecordBatch batch =
        RecordBatch.wrap(MetadataBatchBuilder.encode(List.of(record), MetadataVersion.LATEST, 0));
    batch.setBaseOffset(image.endOffset());
    batch.setLeaderEpoch(epoch);
    image = image.withEndOffset(batch.endOffset());
    forwarder.getLogListener().handleReplay(List.of(batch), image);
    applier.handleUpdate(new MetadataUpdate(image, 0, true));
  }

  private static void assertTimedOut(CompletableFuture<?> response) {
    assertThat(response.resultNow().toString())
        .contains("errorCode=%d,".formatted(ErrorCode.REQUEST_TIMED_OUT.code()));
  }

  private static DescribeQuorumResponse describeQuorum(int epoch, long highWatermark) {
    var partition =
        new DescribeQuorumResponseBuilder.Partition()
            .setLeaderEpoch(epoch)
            .setHighWatermark(highWatermark)
            .build();
    return new DescribeQuorumResponseBuilder()
        .setTopics(List.of(new DescribeQuorumResponse.Topic("", List.of(partition))))
        .build();
  }

  private static CreateTopicsRequest buildCreation(String name, int partitionCount) {
    return new CreateTopicsRequest(
        List.of(
            new CreateTopicsRequest.Topic(name, partitionCount, (short) 1, List.of(), List.of())),
        0,
        false);
  }

  private static DeleteAclsRequest buildAclDeletion(int filterCount) {
    return new DeleteAclsRequest(
        Collections.nCopies(filterCount, new DeleteAclsRequestBuilder.Filter().build()));
  }
}
