# Features that only stock brokers serve

## Problem

Stock 4.4.0 enables `share.version` and `streams.version` by default. Release 0.3.0 refused a swap only if such groups already existed. In a trial of that release,
one of three brokers was swapped after a clean `preflight`. Six share groups that started afterwards all got 0 records, and four of them logged nothing: the stock
group coordinators waited for share coordinators on the Towline broker. A streams group failed once its coordinator was there.
A cluster that Towline formatted also reported both features as enabled.

## Options

| Option | Result |
|---|---|
| Check only the groups that exist (0.3.0) | Misses every group that starts later |
| Refuse every start while a feature is enabled | Not built. 0.3.0 formatted with both enabled, so no upgrade would start, and a restarted broker can hold a partition's only copy |
| Register with a supported range of 0 | Not built. Every controller would refuse those restarts too. A range that follows the finalized level avoids that, but fails `kafka-features.sh upgrade --release-version`, which raises all features in one request |
| Refuse a first start beside another stock broker, format with both features at 0, and warn in `status` otherwise | Used until brokers served both group types. A stock controller could still enable the features later ([T-113](../../bugs/transactions/T-113-features-enabled-again.md)) |
| Serve both, and keep the checks only for 0.3.0 brokers | Chosen |

## Beside 0.3.0 brokers

A 0.3.0 broker registers both features as supported, and its clusters have them enabled. During a rolling upgrade, an upgraded group coordinator would therefore accept a share group
that then waits for a share coordinator or leader on an old broker, as stock's did. Three checks apply while such a broker is registered:

| Check | Reason |
|---|---|
| A Towline coordinator answers both groups' heartbeats with UNSUPPORTED_VERSION | The client fails as it did before the upgrade. The check covers every heartbeat and not only joins, so a 0.3.0 broker that joins later stops no group silently |
| `preflight` and a first start beside stock brokers refuse, and `status` warns, while a feature is enabled | The swap would stop the groups that the stock coordinator serves |
| A Towline controller does not enable a feature while a stock broker is also registered | Stock coordinators make no such check |

A fenced broker counts, since it can return unchanged. Controllers of 0.3.0 need no check: they already served stock brokers' share groups.
The listing of the stock brokers' groups, and the permission that it needed, are gone.

## Evidence

`GroupFeatureUpgradeTest` runs these checks with release 0.3.0. Both group types work after the last broker's upgrade, under a 0.3.0 controller.
