package io.towline.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.controller.comparison.BrokerChannel;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.Api;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.fetch.FetchResponseBuilder;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.TopicRecord;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ComparisonCheckTest {
  private static final Uuid TOPIC_ID = new Uuid(7, 7);

  @ParameterizedTest
  @CsvSource({"OFFSET_OUT_OF_RANGE, false", "TOPIC_AUTHORIZATION_FAILED, true"})
  void failsIfAStockBrokerDeniesATopic(ErrorCode error, boolean isFailed) {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new FeatureLevelRecord("metadata.version", MetadataVersion.LATEST.level()));
    builder.replay(
        new RegisterBrokerRecordBuilder().setBrokerId(1).setIncarnationId(new Uuid(2, 2)).build());
    builder.replay(new TopicRecord("orders", TOPIC_ID));
    builder.replay(
        new PartitionRecordBuilder()
            .setTopicId(TOPIC_ID)
            .setPartitionId(0)
            .setReplicas(new int[] {1})
            .setIsr(new int[] {1})
            .setLeader(1)
            .setDirectories(List.of(Uuid.ZERO))
            .build());
    MetadataImage image = builder.build();
    Broker broker = image.getBroker(1);
    FetchRequest probe = ComparisonCheck.buildProbe(image, broker);

    CompletableFuture<Void> result =
        ComparisonCheck.queryBroker(createChannel(error), broker, probe, 0);

    assertThat(probe.topics()).extracting(FetchRequest.Topic::topicId).containsExactly(TOPIC_ID);
    assertThat(result.isCompletedExceptionally()).isEqualTo(isFailed);
  }

  private static BrokerChannel createChannel(ErrorCode error) {
    var partition = new FetchResponseBuilder.Partition().setErrorCode(error.code()).build();
    var topic = new FetchResponse.Topic("", TOPIC_ID, List.of(partition));
    var response = new FetchResponse(0, (short) 0, 0, List.of(topic), List.of());
    return new BrokerChannel() {
      @Override
      public <R extends Response> CompletableFuture<R> send(
          Broker broker, int listenerIndex, Request<R> request) {
        return CompletableFuture.completedFuture(
            Api.forRequest(request).responseCodec().type().cast(response));
      }
    };
  }
}
