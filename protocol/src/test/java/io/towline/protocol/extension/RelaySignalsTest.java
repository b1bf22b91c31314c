package io.towline.protocol.extension;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Api;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RelaySignalsTest {
  @Test
  void readsEachKindOfFetchAfterEncoding() {
    for (FetchKind kind : FetchKind.values()) {
      FetchRequest request = kind.convertRequest(buildFetch(7, Uuid.METADATA_TOPIC_ID), 500);
      var api = Api.forRequest(request);
      var codec = api.requestCodec();
      var decoded = codec.decode(codec.encode(request, api.maxVersion()), api.maxVersion());

      assertThat(FetchKind.read((FetchRequest) decoded)).isEqualTo(kind);
    }
  }

  @Test
  void takesNoReadCommittedFetchOfAConsumerOrAnotherTopicForASignal() {
    assertThat(List.of(buildFetch(-1, Uuid.METADATA_TOPIC_ID), buildFetch(7, new Uuid(5, 5))))
        .map(request -> FetchKind.read(FetchKind.COMMITTED.convertRequest(request, 500)))
        .containsOnly(FetchKind.REPLICA);
  }

  @Test
  void readsEachRelayLevel() {
    for (RelayLevel level : RelayLevel.values()) {
      assertThat(RelayLevel.read(level.appendTo(List.of()))).isEqualTo(level);
    }
  }

  private static FetchRequest buildFetch(int senderId, Uuid topicId) {
    return new FetchRequestBuilder()
        .setReplicaId(senderId)
        .setReplicaState(new FetchRequest.ReplicaState(senderId, -1))
        .setTopics(List.of(new FetchRequest.Topic("", topicId, List.of())))
        .build();
  }
}
