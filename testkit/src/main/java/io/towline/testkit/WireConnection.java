package io.towline.testkit;

import io.towline.protocol.Api;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.ResponseHeader;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import io.towline.protocol.message.common.SaslAuthenticateRequest;
import io.towline.protocol.message.common.SaslHandshakeRequest;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;

/** A blocking connection on which a test chooses every byte and version. */
public final class WireConnection implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream input;
  private int correlationId;
  private String clientId = "testkit";

  public WireConnection(Node node) throws IOException {
    this(node.getSocketAddress(), Waits.TIMEOUT, Optional.empty());
  }

  /**
   * Connects to {@code address}, in plaintext unless there are {@code credentials}. The timeout
   * applies to connecting and to each read.
   */
  public WireConnection(
      InetSocketAddress address, Duration timeout, Optional<WireCredentials> credentials)
      throws IOException {
    var transport = new Socket();
    try {
      transport.connect(address, (int) timeout.toMillis());
      transport.setSoTimeout((int) timeout.toMillis());
      transport.setTcpNoDelay(true);
      socket = credentials.isEmpty() ? transport : credentials.get().wrapSocket(transport, address);
      input = new DataInputStream(socket.getInputStream());
      if (credentials.isPresent()) {
        authenticateUser(credentials.get());
      }
    } catch (IOException e) {
      transport.close();
      throw e;
    }
  }

  public void setClientId(String clientId) {
    this.clientId = clientId;
  }

  /** Sends {@code request} in {@code version} and returns the response. */
  public <R extends Response> R send(Request<R> request, int version) throws IOException {
    Api<Request<R>, R> api = Api.forRequest(request);
    var writer = new WireWriter();
    api.writeRequest(writer, (short) version, ++correlationId, clientId, request);
    writeFrame(writer.toBuffer());
    var reader = new WireReader(readFrame());
    ResponseHeader header = api.readResponseHeader(reader, (short) version);
    if (header.correlationId() != correlationId) {
      throw new AssertionError("Expected correlationId=" + correlationId + ", found " + header);
    }
    return api.responseCodec().read(reader, (short) version);
  }

  /** Sends the remaining bytes of {@code content} after a size prefix. */
  public void writeFrame(ByteBuffer content) throws IOException {
    writeBytes(
        ByteBuffer.allocate(Integer.BYTES + content.remaining())
            .putInt(content.remaining())
            .put(content.slice())
            .array());
  }

  public void writeBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  /** Returns the next frame without its size prefix. */
  public ByteBuffer readFrame() throws IOException {
    byte[] content = new byte[input.readInt()];
    input.readFully(content);
    return ByteBuffer.wrap(content);
  }

  /** Blocks until the peer closes the connection (true) or sends a byte (false). */
  public boolean waitForClose() throws IOException {
    try {
      return input.read() < 0;
    } catch (SocketException _) {
      // A peer that closes with unread input resets the connection.
      return true;
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private void authenticateUser(WireCredentials credentials) throws IOException {
    send(new SaslHandshakeRequest("PLAIN"), 1);
    var response = send(new SaslAuthenticateRequest(credentials.encodePlainMessage()), 2);
    if (response.errorCode() != ErrorCode.NONE.code()) {
      throw new AssertionError("Authentication failed: " + response);
    }
  }
}
