package io.towline.systemtests.plugins;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.testkit.Security;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigData;
import org.apache.kafka.common.config.provider.ConfigProvider;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.metrics.MetricsReporter;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.auth.AuthenticationContext;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.KafkaPrincipalBuilder;
import org.apache.kafka.common.security.auth.SaslAuthenticationContext;
import org.apache.kafka.common.security.plain.PlainAuthenticateCallback;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.apache.kafka.server.authorizer.AclCreateResult;
import org.apache.kafka.server.authorizer.Action;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.apache.kafka.server.authorizer.AuthorizationResult;
import org.apache.kafka.server.policy.AlterConfigPolicy;
import org.apache.kafka.server.policy.CreateTopicPolicy;
import org.apache.kafka.server.quota.ClientQuotaCallback;
import org.apache.kafka.server.quota.ClientQuotaEntity;
import org.apache.kafka.server.quota.ClientQuotaType;

/** Plug-ins as an operator would write them. They run unchanged in stock and in Towline nodes. */
public final class ExamplePlugins {
  private ExamplePlugins() {}

  /** Throws or blocks if {@code name} asks {@code pluginName} for that. */
  private static void injectFault(String pluginName, String name) {
    if (name.equals(pluginName + "-throws")) {
      throw new NoClassDefFoundError("example/Missing");
    }
    if (name.equals(pluginName + "-hangs")) {
      new CompletableFuture<Void>().join();
    }
  }

  /** Reserves a prefix of names. Its message shows all that it was given. */
  public static final class TopicPolicy implements CreateTopicPolicy {
    private String prefix;

    @Override
    public void configure(Map<String, ?> properties) {
      prefix = (String) properties.get("example.reserved.prefix");
    }

    @Override
    public void validate(CreateTopicPolicy.RequestMetadata topic) {
      injectFault("policy", topic.topic());
      if (topic.topic().startsWith(prefix)) {
        throw new PolicyViolationException("Reserved: " + topic);
      }
    }

    @Override
    public void close() {}
  }

  /** Refuses any change of {@code retention.bytes}. */
  public static final class ConfigPolicy implements AlterConfigPolicy {
    @Override
    public void configure(Map<String, ?> properties) {}

    @Override
    public void validate(AlterConfigPolicy.RequestMetadata change) {
      if (change.configs().containsKey("retention.bytes")) {
        throw new PolicyViolationException(
            "Fixed: " + change.resource() + new TreeMap<>(change.configs()));
      }
    }

    @Override
    public void close() {}
  }

  /** A principal with a team, which only its own serialization preserves. */
  public static final class TeamPrincipal extends KafkaPrincipal {
    final String team;

    TeamPrincipal(String text) {
      super(USER_TYPE, text.replaceFirst("@.*", ""));
      team = text.replaceFirst("^[^@]*@?", "");
    }
  }

  /** Reads the user name {@code NAME@TEAM}. */
  public static final class TeamBuilder implements KafkaPrincipalBuilder {
    @Override
    public KafkaPrincipal build(AuthenticationContext context) {
      String name =
          context instanceof SaslAuthenticationContext sasl
              ? sasl.server().getAuthorizationID()
              : Security.NODE_USER;
      injectFault("builder", name);
      return new TeamPrincipal(name);
    }

    @Override
    public byte[] serialize(KafkaPrincipal principal) {
      return (principal.getName() + "@" + ((TeamPrincipal) principal).team).getBytes(UTF_8);
    }

    @Override
    public KafkaPrincipal deserialize(byte[] bytes) {
      return new TeamPrincipal(new String(bytes, UTF_8));
    }
  }

  /**
   * Gives a team the resources whose names start with its own, and leaves the others to the ACLs.
   */
  public static final class TeamAuthorizer extends StandardAuthorizer {
    @Override
    public List<AuthorizationResult> authorize(
        AuthorizableRequestContext context, List<Action> actions) {
      String team = context.principal() instanceof TeamPrincipal member ? member.team : "";
      return actions.stream()
          .map(action -> {
            String name = action.resourcePattern().name();
            injectFault("authorizer", name);
            return !team.isEmpty()
                    && (name.startsWith(team + "-")
                        || action.operation() == AclOperation.IDEMPOTENT_WRITE)
                ? AuthorizationResult.ALLOWED
                : super.authorize(context, List.of(action)).getFirst();
          })
          .toList();
    }

    @Override
    public List<? extends CompletionStage<AclCreateResult>> createAcls(
        AuthorizableRequestContext context, List<AclBinding> bindings) {
      if (bindings.stream().anyMatch(binding -> binding.entry().principal().equals("User:*"))) {
        return Collections.nCopies(
            bindings.size(),
            CompletableFuture.completedFuture(
                new AclCreateResult(new InvalidRequestException("No wildcard principal"))));
      }
      return super.createAcls(context, bindings);
    }
  }

  /** Accepts the one password of its JAAS options for every user. */
  public static final class PasswordHandler implements AuthenticateCallbackHandler {
    private String password;

    @Override
    public void configure(
        Map<String, ?> properties, String mechanism, List<AppConfigurationEntry> entries) {
      password = (String) entries.getFirst().getOptions().get("password");
    }

    @Override
    public void handle(Callback[] callbacks) {
      injectFault("handler", ((NameCallback) callbacks[0]).getDefaultName());
      var check = (PlainAuthenticateCallback) callbacks[1];
      check.authenticated(password.equals(new String(check.password())));
    }

    @Override
    public void close() {}
  }

  /** Resolves a key to its parameter {@code prefix}, the path and the key. */
  public static final class SecretProvider implements ConfigProvider {
    private Object prefix;

    @Override
    public void configure(Map<String, ?> parameters) {
      prefix = parameters.get("prefix");
    }

    @Override
    public ConfigData get(String path) {
      return get(path, Set.of());
    }

    @Override
    public ConfigData get(String path, Set<String> keys) {
      return new ConfigData(
          keys.stream()
              .collect(Collectors.toMap(key -> key, key -> prefix + "-" + path + "-" + key)));
    }

    @Override
    public void close() {}
  }

  /** Applies the quotas of a user to the team of that name. */
  public static final class TeamQuotas implements ClientQuotaCallback {
    private final Map<String, Double> limits = new ConcurrentHashMap<>();

    @Override
    public void configure(Map<String, ?> properties) {}

    @Override
    public Map<String, String> quotaMetricTags(
        ClientQuotaType type, KafkaPrincipal principal, String clientId) {
      injectFault("quota", clientId);
      return Map.of("team", principal instanceof TeamPrincipal member ? member.team : "");
    }

    @Override
    public Double quotaLimit(ClientQuotaType type, Map<String, String> tags) {
      return limits.get(type + tags.get("team"));
    }

    @Override
    public void updateQuota(ClientQuotaType type, ClientQuotaEntity entity, double limit) {
      limits.put(type + entity.configEntities().getFirst().name(), limit);
    }

    @Override
    public void removeQuota(ClientQuotaType type, ClientQuotaEntity entity) {
      limits.remove(type + entity.configEntities().getFirst().name());
    }

    @Override
    public boolean quotaResetRequired(ClientQuotaType type) {
      return false;
    }

    @Override
    public void close() {}
  }

  /** Prints the name of one metric when it appears. */
  public static final class PrintingReporter implements MetricsReporter {
    static final String MESSAGE = "Reported raft-metrics current-leader";

    @Override
    public void configure(Map<String, ?> properties) {}

    @Override
    public void init(List<KafkaMetric> metrics) {
      metrics.forEach(this::metricChange);
    }

    @Override
    public void metricChange(KafkaMetric metric) {
      if (MESSAGE.endsWith(" " + metric.metricName().group() + " " + metric.metricName().name())) {
        System.out.println(MESSAGE);
      }
    }

    @Override
    public void metricRemoval(KafkaMetric metric) {}

    @Override
    public void close() {}
  }
}
