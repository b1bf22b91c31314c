package io.towline.controller;

import io.towline.controller.balance.BrokerSignals;
import io.towline.controller.suspicion.FailureDetector;
import io.towline.node.Responsiveness;
import io.towline.protocol.extension.BrokerCondition;

/** Passes the failure detector's state to the balancer. */
record DetectorSignals(FailureDetector detector) implements BrokerSignals {
  @Override
  public boolean isSuspected(int brokerId) {
    return detector.getResponsiveness(brokerId) != Responsiveness.NORMAL;
  }

  @Override
  public boolean isOverloaded(int brokerId) {
    return detector.getCondition(brokerId) != BrokerCondition.NORMAL;
  }

  @Override
  public boolean isExempt(int brokerId) {
    return detector.isBrokerExempt(brokerId);
  }
}
