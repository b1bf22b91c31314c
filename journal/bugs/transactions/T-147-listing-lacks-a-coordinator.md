# T-147: a listing lacked one coordinator's groups

- **Found by:** the [promise check](../../checks/promise-check-0.4.0.md#a-listing-lacks-one-coordinators-groups) of an all-Towline cluster, in 2 of 76 listings of one run. Stock and 0.3.0 were not compared.
- **Symptom:** Two Java admin clients each got a successful listing without the groups of one partition of `__consumer_offsets`. That breaks the guarantee that a listing has every group while coordinators move.
- **Trigger:** After a network partition and under overload, that partition's former coordinator was unfenced, and its successor gave up the leadership 2.2 s later. Both listings spanned those events.
- **Cause:** Not established. Three rules decide which broker lists a moved partition: the overlap, the claims and the forwards. The last two are new in 0.4.0, so this may be a regression.
- **Tried:** A directed case had 747 complete listings during 95 moves, without a lagging broker. No fix was attempted.
- **Expected to fail:** No test, since it is not reproduced.
