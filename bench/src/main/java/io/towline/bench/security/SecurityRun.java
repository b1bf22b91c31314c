package io.towline.bench.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.towline.bench.harness.Summary;
import io.towline.protocol.message.common.SaslAuthenticateRequest;
import io.towline.protocol.message.common.SaslAuthenticateResponse;
import io.towline.protocol.message.common.SaslHandshakeRequest;
import io.towline.protocol.record.Compression;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.PortBlock;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import io.towline.testkit.overload.HeavyRequests;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.metadata.authorizer.StandardAuthorizer;
import org.apache.kafka.server.policy.CreateTopicPolicy;
import org.jose4j.jwk.JsonWebKeySet;
import org.jose4j.jwk.RsaJsonWebKey;
import org.jose4j.jwk.RsaJwkGenerator;
import org.jose4j.jws.JsonWebSignature;
import org.jose4j.lang.JoseException;

/**
 * Times logins, topic creations and writes on one controller and one broker, without plug-ins and
 * with them.
 */
public final class SecurityRun {
  private static final int CONNECTION_COUNT = 5000;
  private static final int CLIENT_THREAD_COUNT = 200;
  private static final int TOPIC_COUNT = 100;
  private static final int WRITE_COUNT = 2000;
  private static final String OAUTH = "org.apache.kafka.common.security.oauthbearer.";

  /** Refuses one name. */
  public static final class Policy implements CreateTopicPolicy {
    @Override
    public void configure(Map<String, ?> properties) {}

    @Override
    public void validate(RequestMetadata topic) {
      if (topic.topic().equals("refused")) {
        throw new PolicyViolationException("The name is reserved");
      }
    }

    @Override
    public void close() {}
  }

  /** Decides as stock's does, but as a plug-in. */
  public static final class Authorizer extends StandardAuthorizer {}

  private SecurityRun() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectories(Path.of(arguments[0])).toAbsolutePath();
    RsaJsonWebKey key = RsaJwkGenerator.generateJwk(2048);
    key.setKeyId("key");
    Path keyFile =
        Files.writeString(directory.resolve("jwks.json"), new JsonWebKeySet(key).toJson());
    var runs = new LinkedHashMap<String, List<Map<String, Double>>>();
    for (int repetition = 0; repetition < Integer.parseInt(arguments[1]); repetition++) {
      for (Distribution system : List.of(Distribution.STOCK_4_4, Distribution.TOWLINE)) {
        var figures = new TreeMap<String, Double>();
        for (boolean hasPlugins : List.of(false, true)) {
          try (var ports = PortBlock.reserve();
              Cluster cluster =
                  new ClusterBuilder(Files.createTempDirectory(directory, "cluster"))
                      .addControllers(1, system)
                      .addBrokers(1, system)
                      .format()) {
            startNodes(cluster, ports.getPort(0), keyFile, hasPlugins);
            String prefix = hasPlugins ? "plug_ins." : "built_in.";
            figures.put(prefix + "storm_ms", timeStorm(ports.getPort(0), createToken(key)));
            figures.put(prefix + "warm_storm_ms", timeStorm(ports.getPort(0), createToken(key)));
            figures.put(
                prefix + "creation_median_ms", timeCreations(cluster.getAdmin(), hasPlugins));
            figures.put(prefix + "write_mean_us", timeWrites(cluster));
          }
        }
        runs.computeIfAbsent(system.toString(), _ -> new ArrayList<>()).add(figures);
      }
    }
    new Summary(runs).write(directory, ".*");
  }

  private static void startNodes(Cluster cluster, int oauthPort, Path keyFile, boolean hasPlugins)
      throws IOException {
    Node broker = cluster.getBrokers().getFirst();
    String prefix = "listener.name.oauth.oauthbearer.";
    broker.setProperty(
        "listeners",
        "BROKER://%s,OAUTH://%s:%d".formatted(broker.getAddress(), PortBlock.HOST, oauthPort));
    broker.setProperty(
        "listener.security.protocol.map",
        "CONTROLLER:PLAINTEXT,BROKER:PLAINTEXT,OAUTH:SASL_PLAINTEXT");
    broker.setProperty("socket.listen.backlog.size", "1024");
    broker.setProperty("sasl.enabled.mechanisms", "OAUTHBEARER");
    broker.setProperty(prefix + "sasl.jaas.config", OAUTH + "OAuthBearerLoginModule required;");
    broker.setProperty(
        prefix + "sasl.server.callback.handler.class",
        OAUTH + "OAuthBearerValidatorCallbackHandler");
    broker.setProperty("sasl.oauthbearer.jwks.endpoint.url", "file:" + keyFile);
    broker.setProperty("sasl.oauthbearer.expected.audience", "kafka");
    broker.setProperty("sasl.oauthbearer.expected.issuer", "issuer");
    for (Node node : cluster.getNodes()) {
      node.setProperty("super.users", "User:ANONYMOUS");
      node.setProperty(
          "authorizer.class.name",
          (hasPlugins ? Authorizer.class : StandardAuthorizer.class).getName());
      if (hasPlugins) {
        node.setProperty("create.topic.policy.class.name", Policy.class.getName());
      }
      node.setCommandEditor(command -> {
        // These replace the options for short tests.
        String options = "-Xmx1g -Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=file:" + keyFile;
        command
            .environment()
            .putAll(
                Map.of(
                    "STOCK_JAVA_OPTS",
                    options,
                    "TOWLINE_JAVA_OPTS",
                    options,
                    "CLASSPATH",
                    Distribution.getOutputDirectory("bench").resolve("classes").toString()));
      });
      node.start();
    }
    cluster.waitUntilServing();
  }

  private static double timeStorm(int port, String token)
      throws InterruptedException, ExecutionException {
    byte[] message = "n,,\u0001auth=Bearer %s\u0001\u0001".formatted(token).getBytes(UTF_8);
    Callable<Boolean> login =
        () -> {
          try (var connection =
              new WireConnection(
                  new InetSocketAddress(InetAddress.ofLiteral(PortBlock.HOST), port),
                  Waits.TIMEOUT,
                  Optional.empty())) {
            var _ = connection.send(new SaslHandshakeRequest("OAUTHBEARER"), 1);
            SaslAuthenticateResponse response =
                connection.send(new SaslAuthenticateRequest(message), 2);
            return response.errorCode() == 0 && response.authBytes().length == 0;
          }
        };
    try (var threads = Executors.newFixedThreadPool(CLIENT_THREAD_COUNT)) {
      long startNanos = System.nanoTime();
      for (Future<Boolean> result :
          threads.invokeAll(Collections.nCopies(CONNECTION_COUNT, login))) {
        if (!result.get()) {
          throw new IllegalStateException("A valid token was refused");
        }
      }
      return (System.nanoTime() - startNanos) / 1e6;
    }
  }

  private static double timeCreations(Admin admin, boolean hasPolicy)
      throws InterruptedException, ExecutionException {
    boolean isRefused =
        admin
            .createTopics(List.of(new NewTopic("refused", 1, (short) 1)))
            .all()
            .toCompletionStage()
            .handle((_, failure) -> failure != null)
            .toCompletableFuture()
            .get();
    if (isRefused != hasPolicy) {
      throw new IllegalStateException(
          "isRefused=%b with hasPolicy=%b".formatted(isRefused, hasPolicy));
    }
    var durationsMs = new double[TOPIC_COUNT];
    for (int index = 0; index < TOPIC_COUNT; index++) {
      long startNanos = System.nanoTime();
      admin.createTopics(List.of(new NewTopic("topic-" + index, 1, (short) 1))).all().get();
      durationsMs[index] = (System.nanoTime() - startNanos) / 1e6;
    }
    Arrays.sort(durationsMs);
    return durationsMs[TOPIC_COUNT / 2];
  }

  /** Sends one request at a time, and times the second half of them. */
  private static double timeWrites(Cluster cluster) throws IOException {
    var request =
        HeavyRequests.createProduce(
            "topic-0", 1, List.of(HeavyRequests.createBatch(Compression.NONE, 100)));
    try (var connection = new WireConnection(cluster.getBrokers().getFirst())) {
      long startNanos = 0;
      for (int index = 0; index < 2 * WRITE_COUNT; index++) {
        startNanos = index == WRITE_COUNT ? System.nanoTime() : startNanos;
        long offset =
            connection
                .send(request, HeavyRequests.TOPIC_NAME_VERSION)
                .responses()
                .getFirst()
                .partitionResponses()
                .getFirst()
                .baseOffset();
        if (offset != index) {
          throw new IllegalStateException("Write %d got offset %d".formatted(index, offset));
        }
      }
      return (System.nanoTime() - startNanos) / 1e3 / WRITE_COUNT;
    }
  }

  private static String createToken(RsaJsonWebKey key) throws JoseException {
    var signature = new JsonWebSignature();
    long nowSeconds = Instant.now().getEpochSecond();
    signature.setPayload(
        "{\"sub\":\"alice\",\"iss\":\"issuer\",\"aud\":\"kafka\",\"iat\":%d,\"exp\":%d}"
            .formatted(nowSeconds, nowSeconds + 3600));
    signature.setKeyIdHeaderValue(key.getKeyId());
    signature.setAlgorithmHeaderValue("RS256");
    signature.setKey(key.getPrivateKey());
    return signature.getCompactSerialization();
  }
}
