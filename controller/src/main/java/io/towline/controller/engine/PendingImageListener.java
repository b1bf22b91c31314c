package io.towline.controller.engine;

import io.towline.metadata.MetadataImage;
import org.jspecify.annotations.Nullable;

/** Learns, just before each append, the state that the batch leads to. */
@FunctionalInterface
public interface PendingImageListener {
  /** Takes a null {@code image} for a batch that ends inside an operation. */
  void addPendingImage(int epoch, @Nullable MetadataImage image);
}
