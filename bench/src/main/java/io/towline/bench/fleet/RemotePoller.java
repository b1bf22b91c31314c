package io.towline.bench.fleet;

import io.towline.testkit.Waits;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The client of a {@link PollerServer}. It sends nothing between its calls. */
final class RemotePoller implements Poller {
  private static final int CLOCK_SAMPLE_COUNT = 32;

  private final Socket socket = new Socket();
  private final DataInputStream input;
  private final ClockOffset startOffset;

  RemotePoller(InetSocketAddress address) throws IOException {
    int timeoutMs = (int) Waits.TIMEOUT.toMillis();
    try {
      socket.connect(address, timeoutMs);
    } catch (IOException e) {
      throw new IOException(
          "Cannot reach %s; start bench/fleet-poller there, or set poller.port.offset=0"
              .formatted(address),
          e);
    }
    socket.setSoTimeout(timeoutMs);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    startOffset = measureOffset();
  }

  ClockOffset getStartOffset() {
    return startOffset;
  }

  @Override
  public List<Observation> readObservations() throws IOException {
    ClockOffset endOffset = measureOffset();
    socket.getOutputStream().write(PollerServer.READ_OBSERVATIONS);
    var observations = new ArrayList<Observation>();
    for (int count = input.readInt(); count > 0; count--) {
      observations.add(
          new Observation(
              input.readInt(),
              input.readLong(),
              startOffset.toLocalMicros(input.readLong(), endOffset)));
    }
    return observations;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  /** Returns the sample with the shortest round trip. */
  private ClockOffset measureOffset() throws IOException {
    var samples = new ArrayList<ClockOffset>();
    for (int index = 0; index < CLOCK_SAMPLE_COUNT; index++) {
      long sentMicros = ClockOffset.getEpochMicros();
      socket.getOutputStream().write(PollerServer.READ_CLOCK);
      long remoteMicros = input.readLong();
      long roundTripMicros = ClockOffset.getEpochMicros() - sentMicros;
      samples.add(
          new ClockOffset(
              remoteMicros, remoteMicros - sentMicros - roundTripMicros / 2, roundTripMicros));
    }
    return Collections.min(samples, Comparator.comparingLong(ClockOffset::roundTripMicros));
  }
}
