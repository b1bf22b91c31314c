package io.towline.broker.quota;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.DefaultAttributeMap;
import io.towline.metadata.ClientQuota;
import io.towline.network.Exchange;
import io.towline.node.plugin.QuotaCallback;
import io.towline.protocol.ApiKey;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

// journal/bugs/network/N-870-quota-callback.md
class CallbackQuotasTest {
  @ParameterizedTest
  @EnumSource(names = {"PRODUCE", "FETCH", "SHARE_FETCH"})
  @SuppressWarnings("unchecked") // The proxy gets the arguments of pauseUntil without their types.
  void givesTheFirstRequestOfAConnectionItsQuotas(ApiKey api) throws NoSuchMethodException {
    var lookup = new CompletableFuture<Map<String, ClientQuota>>();
    var attributes = new DefaultAttributeMap();
    Object connection =
        createProxy(
            Exchange.class.getMethod("connection").getReturnType(),
            (_, method, arguments) -> {
              if (method.getName().equals("pauseUntil")) {
                var _ =
                    ((CompletableFuture<Object>) arguments[0])
                        .whenComplete((BiConsumer<Object, Throwable>) arguments[1]);
              }
              return attributes;
            });
    Map<String, Object> results = Map.of("api", api, "connection", connection);
    Exchange<?, ?> exchange =
        createProxy(Exchange.class, (_, method, _) -> results.get(method.getName()));
    var appliedQuotas = new ArrayList<Map<String, ClientQuota>>();
    Map<String, ClientQuota> quotas =
        Map.of("consumer_byte_rate", new ClientQuota("alice", null, 1));

    CallbackQuotas.runWithQuotas(
        createProxy(QuotaCallback.class, (_, _, _) -> lookup), exchange, appliedQuotas::add);
    lookup.complete(quotas);

    assertThat(appliedQuotas).containsExactly(quotas);
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
