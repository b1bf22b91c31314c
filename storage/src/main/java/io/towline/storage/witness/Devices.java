package io.towline.storage.witness;

import io.towline.storage.disk.Disk;
import io.towline.storage.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds the devices that store a path.
 *
 * @param sysfsDirectory has a link named MAJOR:MINOR for each block device
 */
record Devices(Path sysfsDirectory) {
  static final Devices LOCAL = new Devices(Path.of("/sys/dev/block"));

  /** Returns whether one device stores part of both paths, which need not exist. */
  boolean isShared(Path first, Path second) throws IOException {
    return !Collections.disjoint(
        listDevices(readDeviceNumber(first)), listDevices(readDeviceNumber(second)));
  }

  /** Returns the whole devices under a file system. One without a block device is its own. */
  Set<Path> listDevices(String deviceNumber) throws IOException {
    Path link = sysfsDirectory.resolve(deviceNumber);
    return Files.exists(link) ? listWholeDevices(link.toRealPath()) : Set.of(link);
  }

  /** A snapshot of a device includes all of its partitions and logical volumes. */
  private static Set<Path> listWholeDevices(Path device) throws IOException {
    if (Files.exists(device.resolve("partition"))) {
      return listWholeDevices(Disk.getParent(device));
    }
    var devices = new HashSet<Path>();
    Path lowerDevices = device.resolve("slaves");
    if (Files.exists(lowerDevices)) {
      for (Path link : LocalDisk.INSTANCE.list(lowerDevices)) {
        devices.addAll(listWholeDevices(link.toRealPath()));
      }
    }
    return devices.isEmpty() ? Set.of(device) : devices;
  }

  private static String readDeviceNumber(Path path) throws IOException {
    if (!Files.exists(path)) {
      return readDeviceNumber(Disk.getParent(path));
    }
    // Linux splits the 20-bit minor number around the 12-bit major number.
    long number = (long) Files.getAttribute(path, "unix:dev");
    return ((number >> 8) & 0xfff) + ":" + ((number & 0xff) | ((number >> 12) & 0xfff00));
  }
}
