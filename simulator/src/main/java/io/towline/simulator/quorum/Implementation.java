package io.towline.simulator.quorum;

/** The program that a node runs. */
public enum Implementation {
  TOWLINE,
  /** A model of Apache Kafka 4.4, which has pre-vote. */
  STOCK_4_4,
  /** A model of Apache Kafka 3.9, which has no pre-vote and no high watermark in Fetch. */
  STOCK_3_9
}
