package io.towline.network;

import java.util.Arrays;

/** How a listener encrypts and authenticates. */
public enum SecurityProtocol {
  PLAINTEXT(0, false, false),
  SSL(1, true, false),
  SASL_PLAINTEXT(2, false, true),
  SASL_SSL(3, true, true);

  private final short id;
  private final boolean usesTls;
  private final boolean usesSasl;

  SecurityProtocol(int id, boolean usesTls, boolean usesSasl) {
    this.id = (short) id;
    this.usesTls = usesTls;
    this.usesSasl = usesSasl;
  }

  /** Returns the protocol, or throws {@link IllegalArgumentException}. */
  public static SecurityProtocol parse(String name) {
    return Arrays.stream(values())
        .filter(protocol -> protocol.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException("expected a protocol from " + Arrays.toString(values())));
  }

  /** The code in registrations. */
  public short id() {
    return id;
  }

  public boolean usesTls() {
    return usesTls;
  }

  public boolean usesSasl() {
    return usesSasl;
  }
}
