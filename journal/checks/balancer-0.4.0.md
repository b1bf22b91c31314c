# Independent check of the balancer

The balancer and its commands at 72d786c2 ran on real processes, with Towline, 0.3.0 and stock 4.4.0 nodes.
