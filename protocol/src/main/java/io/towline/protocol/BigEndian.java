package io.towline.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Views of a byte array as big-endian numbers at any byte index. */
final class BigEndian {
  static final VarHandle SHORT = createView(short[].class);
  static final VarHandle INT = createView(int[].class);
  static final VarHandle LONG = createView(long[].class);

  private BigEndian() {}

  private static VarHandle createView(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.BIG_ENDIAN);
  }
}
