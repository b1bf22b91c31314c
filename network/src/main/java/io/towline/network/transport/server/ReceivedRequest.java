package io.towline.network.transport.server;

import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.protocol.Api;
import io.towline.protocol.ApiKey;
import io.towline.protocol.MemoryMeter;
import io.towline.protocol.Request;
import io.towline.protocol.RequestHeader;
import io.towline.protocol.Response;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.message.fetch.FetchResponse;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The decoded request that direct and forwarded exchanges have in common. */
abstract class ReceivedRequest<Q extends Request<R>, R extends Response> implements Exchange<Q, R> {
  /** Enough to name every topic or partition of a large cluster in one request. */
  private static final int MAX_LIST_ELEMENTS = 500_000;

  private final Api<Q, R> api;
  private final RequestHeader header;
  private final Q request;

  private final Caller caller;
  private final RequestCounters counters;
  private final long startNanos = System.nanoTime();
  private boolean isRecorded;

  ReceivedRequest(Route<Q, R> route, RequestHeader header, Q request, Caller caller) {
    api = route.api();
    this.header = header;
    this.request = request;
    this.caller = caller;
    counters = route.selectCounters(request);
    counters.recordRequest(header.apiVersion());
  }

  /** Decodes the body that follows {@code header}, and reserves its memory with {@code meter}. */
  static <Q> Q readRequest(
      BiFunction<WireReader, Short, Q> decoder,
      RequestHeader header,
      WireReader reader,
      MemoryMeter meter) {
    Q request =
        decoder.apply(
            reader.limitElementCount(MAX_LIST_ELEMENTS).setMeter(meter), header.apiVersion());
    reader.flushMeter();
    return request;
  }

  /** Writes the response header and, unless it is null, {@code response}. */
  final void writeResponse(WireWriter writer, @Nullable R response) {
    api.writeResponseHeader(writer, version(), correlationId());
    if (response != null) {

      api.responseCodec().writeForwarded(writer, response, version());
      counters.recordErrors(writer.takeErrorCounts());
      if (response instanceof FetchResponse fetch) {
        counters.recordFetch(clientId(), fetch);
      }
    }
  }

  /** Notes that the connection has closed before the response. */
  final void recordAbandonment() {
    if (!isRecorded) {
      isRecorded = true;
      counters.recordAbandonment();
    }
  }

  final void recordCompletion() {
    if (isRecorded) {
      return;
    }
    isRecorded = true;
    counters.recordDuration(System.nanoTime() - startNanos);
    if (api() == ApiKey.PRODUCE) {
      counters.recordProduce(clientId(), frame().limit());
    }
  }

  @Override
  public final Q request() {
    return request;
  }

  @Override
  public final ApiKey api() {
    return api.key();
  }

  @Override
  public final short version() {
    return header.apiVersion();
  }

  @Override
  public final int correlationId() {
    return header.correlationId();
  }

  @Override
  public final @Nullable String clientId() {
    return header.clientId();
  }

  @Override
  public final Caller caller() {
    return caller;
  }
}
