package io.towline.plugins.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache.ApacheHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.S3Configuration;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.utils.Md5Utils;

/** Keeps remote segments in an S3 bucket. docs/operations/tiered-storage.md lists its keys. */
public final class S3Store extends ObjectStore {
  /** Above the default thread counts of the readers and the copiers together. */
  private static final String DEFAULT_CONNECTION_COUNT = "128";

  private @Nullable S3Client client;
  private String bucket = "";
  private String keyPrefix = "";

  @Override
  public void configure(Map<String, ?> properties) {
    bucket = requireProperty(properties, "bucket");
    keyPrefix = findProperty(properties, "key.prefix").orElse("");
    S3ClientBuilder builder =
        S3Client.builder()
            .region(Region.of(requireProperty(properties, "region")))
            .httpClientBuilder(
                ApacheHttpClient.builder()
                    .maxConnections(
                        Integer.parseInt(
                            findProperty(properties, "max.connections")
                                .orElse(DEFAULT_CONNECTION_COUNT))))
            // Many compatible stores lack the newer checksums. Every upload has Content-MD5
            // instead.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED);
    Optional<String> endpoint = findProperty(properties, "endpoint");
    endpoint.map(URI::create).ifPresent(builder::endpointOverride);
    builder.serviceConfiguration(
        S3Configuration.builder()
            .chunkedEncodingEnabled(false)
            .pathStyleAccessEnabled(
                findProperty(properties, "path.style")
                    .map(Boolean::parseBoolean)
                    .orElse(endpoint.isPresent()))
            .build());
    if (findProperty(properties, "access.key.id")
        .or(() -> findProperty(properties, "secret.access.key"))
        .isPresent()) {
      builder.credentialsProvider(
          StaticCredentialsProvider.create(
              AwsBasicCredentials.create(
                  requireProperty(properties, "access.key.id"),
                  requireProperty(properties, "secret.access.key"))));
    }
    client = builder.build();
  }

  /**
   * A segment has less than 2 GiB, which one PutObject takes. So no multipart upload is ever left
   * behind.
   */
  @Override
  void putFile(String name, Path file) throws IOException {
    try (InputStream content = Files.newInputStream(file)) {
      putObject(name, Md5Utils.md5AsBase64(content), RequestBody.fromFile(file));
    } catch (UncheckedIOException e) {
      throw new IOException(e);
    }
  }

  @Override
  void putBytes(String name, byte[] content) throws IOException {
    putObject(name, Md5Utils.md5AsBase64(content), RequestBody.fromBytes(content));
  }

  @Override
  InputStream openObject(String name, int startPosition, int lastPosition) throws IOException {
    GetObjectRequest.Builder request =
        GetObjectRequest.builder().bucket(bucket).key(keyPrefix + name);
    String range = startPosition + "-" + lastPosition;
    if (lastPosition >= 0) {
      request.range("bytes=" + range);
    }
    ResponseInputStream<GetObjectResponse> stream;
    try {
      stream = requireNonNull(client).getObject(request.build());
    } catch (NoSuchKeyException e) {
      throw (IOException) new NoSuchFileException(keyPrefix + name).initCause(e);
    } catch (SdkException e) {
      throw new IOException(e);
    }
    GetObjectResponse response = stream.response();
    if (lastPosition >= 0
        && !Objects.toString(response.contentRange()).startsWith("bytes " + range + "/")) {
      stream.abort();
      throw new IOException(
          "The store returned Content-Range=%s for bytes=%s"
              .formatted(response.contentRange(), range));
    }
    return response.contentLength() == null
        ? stream
        : new BoundedStream(
            stream,
            response.contentLength(),
            unreadBytes -> {
              // A close alone would download the rest, to keep the connection.
              if (unreadBytes > 0) {
                stream.abort();
              }
              stream.close();
            });
  }

  @Override
  void deleteObjects(List<String> names) throws IOException {
    for (String name : names) {
      try {
        requireNonNull(client)
            .deleteObject(request -> request.bucket(bucket).key(keyPrefix + name));
      } catch (NoSuchKeyException _) {
        // S3 itself reports success for a missing key.
      } catch (SdkException e) {
        throw new IOException(e);
      }
    }
  }

  @Override
  public void close() {
    if (client != null) {
      client.close();
    }
  }

  private void putObject(String name, String digest, RequestBody body) throws IOException {
    try {
      requireNonNull(client)
          .putObject(
              request -> request.bucket(bucket).key(keyPrefix + name).contentMD5(digest), body);
    } catch (SdkException e) {
      throw new IOException(e);
    }
  }
}
