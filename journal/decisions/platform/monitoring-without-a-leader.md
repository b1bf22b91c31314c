# Monitoring without a leader

## Problem

After the quorum was lost, a broker's page stayed green with the dead leader, and listed a 37 s outage as 29 ms. An observer keeps its
epoch's leader until it finds another, and monitoring read that id.

## Decisions

- Monitoring uses a leader only after it has answered a Fetch and while it is not suspected. Requests still go to the elected one.
- A leader without a majority keeps its role for 3 s, so it and `towline status` check the voters' fetch times.
- An outage counts from the first missing commit. Counting from the last commit would add up to 500 ms to each failover of an idle
  cluster, and counting from the detection omits up to 3 s.
- Outdated cluster counts are omitted from `/metrics`, because dashboards take the maximum over all nodes. The MBeans stay, as on stock.
- A broker stays ready. Otherwise a lost quorum would remove every broker from its load balancer while its partitions still work.
