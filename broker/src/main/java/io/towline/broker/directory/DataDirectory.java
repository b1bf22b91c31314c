package io.towline.broker.directory;

import io.towline.protocol.Uuid;
import io.towline.storage.store.LogStore;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code log.dirs}.
 *
 * @param store null if the directory could not be opened
 */
public record DataDirectory(Uuid id, Path path, @Nullable LogStore store) {}
