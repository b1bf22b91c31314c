package io.towline.network.transport;

import io.towline.protocol.Api;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.WireReader;
import io.towline.protocol.WireWriter;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocket;

/** A blocking socket that sends whatever a test gives it. */
final class RawClient implements AutoCloseable {
  private final Socket socket;
  private final DataInputStream input;

  RawClient(int port) throws IOException {
    this(port, SocketFactory.getDefault());
  }

  RawClient(int port, SocketFactory factory) throws IOException {
    socket = factory.createSocket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(TestNode.TIMEOUT_MS);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(socket.getInputStream());
  }

  static <R extends Response> byte[] encode(Request<R> request, int version, int correlationId) {
    var writer = new WireWriter();
    writer.writeInt(0);
    Api.forRequest(request).writeRequest(writer, (short) version, correlationId, "raw", request);
    writer.setInt(0, writer.sizeBytes() - Integer.BYTES);
    byte[] bytes = new byte[writer.sizeBytes()];
    writer.toBuffer().get(bytes);
    return bytes;
  }

  void write(byte[]... frames) throws IOException {
    var joined = ByteBuffer.allocate(Arrays.stream(frames).mapToInt(frame -> frame.length).sum());
    Arrays.stream(frames).forEach(joined::put);
    socket.getOutputStream().write(joined.array());
  }

  /** After the first handshake, this is a key update in TLS 1.3 and a renegotiation in 1.2. */
  void startTlsHandshake() throws IOException {
    ((SSLSocket) socket).startHandshake();
  }

  ByteBuffer readFrame() throws IOException {
    return ByteBuffer.wrap(input.readNBytes(input.readInt()));
  }

  <R extends Response> R send(Request<R> request, int version) throws IOException {
    write(encode(request, version, 0));
    var reader = new WireReader(readFrame());
    Api.forRequest(request).readResponseHeader(reader, (short) version);
    return Api.forRequest(request).responseCodec().read(reader, (short) version);
  }

  /** Blocks until the server sends a byte or closes the connection. */
  boolean isClosedByServer() throws IOException {
    try {
      return input.read() < 0;
    } catch (SocketException _) {
      return true;
    }
  }

  /** Closes with a TCP reset. */
  void reset() throws IOException {
    socket.setSoLinger(true, 0);
    socket.close();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
