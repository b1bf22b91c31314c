package io.towline.protocol.extension.balance;

/**
 * The nodes and partitions of the cluster, for a tool that may not read the metadata log.
 *
 * @param records metadata records, compressed and in Base64
 */
public record TopologyReport(long endOffset, String records) {}
