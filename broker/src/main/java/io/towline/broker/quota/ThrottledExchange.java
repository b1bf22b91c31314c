package io.towline.broker.quota;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.towline.network.Exchange;
import io.towline.network.ForwardingExchange;
import io.towline.network.RequestMemory;
import io.towline.protocol.Api;
import io.towline.protocol.Codec;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.message.share.ShareFetchResponse;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * An exchange whose response is charged to a quota and reports the client's pause.
 *
 * @param requestThrottleMs the pause that the request has already caused
 * @param responseCharger charges a response's size in bytes, and returns the pause for that
 */
record ThrottledExchange<Q extends Request<R>, R extends Response>(
    Exchange<Q, R> delegate,
    RequestMemory memory,
    int requestThrottleMs,
    IntUnaryOperator responseCharger)
    implements ForwardingExchange<Q, R> {
  private static final String THROTTLE_FIELD = "throttleTimeMs";

  @Override
  public void sendResponse(R response) {
    int throttleMs =
        chargeResponse(
            switch (response) {
              case FetchResponse fetch -> fetch.countRecordBytes();
              case ShareFetchResponse fetch -> fetch.countRecordBytes();
              default -> 0;
            });
    delegate.sendResponse(throttleMs == 0 ? response : setThrottleTime(response, throttleMs));
  }

  @Override
  public void sendEncodedResponse(ByteBuf body) {
    int throttleMs = chargeResponse(body.readableBytes());
    if (throttleMs == 0) {
      delegate.sendEncodedResponse(body);
      return;
    }
    var bytes = ByteBuffer.wrap(ByteBufUtil.getBytes(body));
    body.release();
    delegate.sendResponse(setThrottleTime(getCodec().decode(bytes, version()), throttleMs));
  }

  private int chargeResponse(int sizeBytes) {
    int throttleMs = responseCharger.applyAsInt(sizeBytes);
    if (throttleMs > 0) {
      connection().throttle(throttleMs);
    }
    return Math.max(throttleMs, requestThrottleMs);
  }

  /** Copies any response. Reflection is cheap enough for a client that is about to pause. */
  private R setThrottleTime(R response, int throttleMs) {
    Class<R> type = getCodec().type();
    RecordComponent[] components = type.getRecordComponents();
    var values = new Object[components.length];
    try {
      for (int index = 0; index < values.length; index++) {
        Object value = components[index].getAccessor().invoke(response);
        values[index] =
            components[index].getName().equals(THROTTLE_FIELD)
                ? (Object) Math.max(throttleMs, (int) value)
                : value;
      }
      return type.getConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(type + " is not a public record", e);
    }
  }

  private Codec<R> getCodec() {
    return Api.forRequest(request()).responseCodec();
  }
}
