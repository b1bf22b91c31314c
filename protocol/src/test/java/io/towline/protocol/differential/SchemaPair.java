package io.towline.protocol.differential;

import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Codec;
import io.towline.protocol.MetadataTypes;
import io.towline.protocol.RequestHeaderCodec;
import io.towline.protocol.ResponseHeaderCodec;
import io.towline.protocol.Schema;
import io.towline.protocol.control.KRaftVersionRecordCodec;
import io.towline.protocol.control.LeaderChangeMessageCodec;
import io.towline.protocol.control.SnapshotFooterRecordCodec;
import io.towline.protocol.control.SnapshotHeaderRecordCodec;
import io.towline.protocol.control.VotersRecordCodec;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.metadata.MetadataRecordType;
import org.apache.kafka.common.protocol.Message;

/** A codec and the stock class for the same structure. */
record SchemaPair(Codec<?> codec, Class<?> stockClass) {
  /** Returns every registered schema, so that a new one is tested without an edit here. */
  static List<SchemaPair> listAll() throws ClassNotFoundException {
    var pairs = new ArrayList<SchemaPair>();
    pairs.add(new SchemaPair(RequestHeaderCodec.INSTANCE, RequestHeaderData.class));
    pairs.add(new SchemaPair(ResponseHeaderCodec.INSTANCE, ResponseHeaderData.class));
    for (ApiMessageType stock : ApiMessageType.values()) {
      Api<?, ?> api = Api.findById(stock.apiKey());
      if (api != null) {
        pairs.add(new SchemaPair(api.requestCodec(), stock.newRequest().getClass()));
        pairs.add(new SchemaPair(api.responseCodec(), stock.newResponse().getClass()));
      }
    }
    for (MetadataRecordType stock : MetadataRecordType.values()) {
      Codec<?> codec = MetadataTypes.findCodec(stock.id());
      if (codec != null) {
        pairs.add(new SchemaPair(codec, stock.newMetadataRecord().getClass()));
      }
    }
    for (Codec<?> codec :
        List.of(
            LeaderChangeMessageCodec.INSTANCE,
            SnapshotHeaderRecordCodec.INSTANCE,
            SnapshotFooterRecordCodec.INSTANCE,
            KRaftVersionRecordCodec.INSTANCE,
            VotersRecordCodec.INSTANCE)) {
      String name = "org.apache.kafka.common.message." + codec.type().getSimpleName();
      pairs.add(new SchemaPair(codec, Class.forName(name)));
    }
    return pairs;
  }

  Message createStockMessage() throws ReflectiveOperationException {
    return (Message) stockClass.getConstructor().newInstance();
  }

  /** Returns the highest version that stock serves, which excludes an API's unstable version. */
  short getStockMaxVersion() throws ReflectiveOperationException {
    ApiKey[] keys = codec.type().getAnnotation(Schema.class).api();
    return keys.length == 0
        ? createStockMessage().highestSupportedVersion()
        : ApiMessageType.fromApiKey(keys[0].id()).highestSupportedVersion(false);
  }

  Object createDefaultValue() throws ReflectiveOperationException {
    Class<?> builderClass = Class.forName(codec.type().getName() + "Builder");
    return builderClass.getMethod("build").invoke(builderClass.getConstructor().newInstance());
  }

  @Override
  public String toString() {
    return codec.type().getSimpleName();
  }
}
