package io.towline.broker.replication;

import io.towline.node.ControllerChannel;

/**
 * The two channels of ISR proposals, so that one on which a write depends never waits for the
 * expansions that the controller paces.
 */
public record ProposalChannels(ControllerChannel urgent, ControllerChannel expansions) {}
