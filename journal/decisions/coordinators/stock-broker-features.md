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
| Refuse a first start beside another stock broker, and warn in `status` otherwise | Chosen |

The last stock broker may be swapped with the features enabled. No stock coordinator then remains to accept a group, so every client gets an error.
`towline format` leaves both features at 0 unless `--feature` sets them.

## Evidence

`StockFeatureTest.refusesAFirstStartUntilTheFeaturesAreDisabledAndNeverARestart` runs the remedy with stock's tool under a stock 4.4.0 controller. The refused
broker's directory stays stock's. After the remedy it starts with its record, and share and streams clients get `UnsupportedVersionException`.

## What remains

A Towline controller refuses to enable either feature in a mixed cluster, but a stock controller does not ([T-113](../../bugs/transactions/T-113-features-enabled-again.md)).
