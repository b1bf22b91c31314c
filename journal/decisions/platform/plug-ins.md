# Plug-ins, OAUTHBEARER and GSSAPI

## Problem

A topic policy, a custom authorizer, a principal builder, a quota callback, a config provider, OAUTHBEARER or GSSAPI stopped even the first swapped controller. A trial of 0.3.0 as a platform team would run it found that.
Stock calls plug-ins on request handler threads and on the controller thread. Towline has event loops, which a blocking call would stall together with heartbeats and commits.

## Class loading

The `plugins` module and Kafka's libraries are in `lib/plugin-runtime`, under a child-first loader with `CLASSPATH`. Each lower module declares an adapter interface, which `ServiceLoader` finds there.
One class path was rejected: Strimzi's reporter needs Prometheus 1.3.6 and the server has 1.10.0, and the start-up cache depends on the class path.

## The authorizer

About 90 call sites ask the authorizer synchronously, on event loops and on the controller thread. Only the last option was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Call the plug-in in place, or wait for it with a short timeout | A slow directory blocks a loop |
| Make every site asynchronous | It changes every handler, and costs the nodes that have no plug-in |
| Cache decisions for a time | A revocation is late, and an audit log misses requests |
| List every request's checks beforehand | Listings depend on a handler's state, such as its groups |
| Run the handler with denials, collect its questions and run it again | A Produce that was partly permitted would append twice |
| **Both of the last two** | |

`ExpectedChecks` lists the checks of the requests that act after one permission and then need another. Any other handler runs again with the decisions that it lacked, which is safe if it is read-only or has received no permission.
Otherwise the connection closes, and `LearnedChecks` adds the missing checks to that client's retry. An API that the list omits is therefore slower, but never allowed by mistake. A regular expression of a consumer group is matched after its request has ended, so it got an asynchronous filter.

A wrong guess: that a read-only handler can always run with a denial first. A peer's ListGroups then counted as a client's, queried its own peers, and three brokers waited for each other until the client timed out.
Running the existing security tests with an authorizer plug-in found that, and that stock refuses some ACLs before its plug-in sees them. A check that selects a handler's role must be in the list.

`NodeGrants` keeps `CLUSTER_ACTION` for [some APIs and 10 minutes](../../bugs/network/N-422-failing-authorizer-keeps-cluster-action.md) while the plug-in fails. Without it, an outage of the plug-in's directory would end every heartbeat, vote and replica fetch.

## Policies

A policy needs values that only the controller thread has, such as the resolved replication factor or the keys that really change. The handler runs once without effect and notes its questions, the policy answers on its own thread, and the handler runs again.
A wrong guess: a topic creation with configs is not only the topic policy's business. Stock also passes those configs to the config policy.

## Mechanisms

OAUTHBEARER with stock's two handler classes is implemented on jose4j, the library that stock uses, so that both judge a token alike. GSSAPI is on the JDK's. Neither loads Kafka's classes.
An operator's handler runs with the SASL providers of kafka-clients. Public interfaces alone were not enough: Strimzi's principal builder casts to `OAuthBearerSaslServer`, and the providers define the order of the callbacks.
That path also serves stock's unsigned tokens, [on request](../../bugs/network/N-144-unsigned-tokens-by-default.md), and its assertion grants, which were not worth a second implementation.

Stock refuses a token with an unknown key id and then refreshes the keys. Towline waits for that refresh, so a rotation fails no login. If the endpoint is unavailable, it closes the connection, since a refusal is fatal to a Java client.

## MBeans

The five MBeans of each replica exist only once something has read an MBean, since every collection would otherwise build 50,000 entries on a dense broker. Guessing that from the JVM's options missed a reader that attaches later. Queue sizes and queue times were not faked as zero.

## Measurements

`bench/security`, one run on 4 cores of a machine with a load average of 250. It shows that the benchmark works, and establishes no ratio. "With plug-ins" adds a topic policy and an authorizer.

| Figure | Stock | Stock with plug-ins | Towline | Towline with plug-ins |
|---|---|---|---|---|
| 5,000 OAUTHBEARER logins, first and second storm (ms) | 3,648; 1,743 | 2,843; 1,864 | 3,290; 1,409 | 5,440; 1,687 |
| Median topic creation (ms) | 42 | 41 | 15 | 23 |
| Mean sequential write (µs) | 500 | 167 | 3,069 | 3,214 |

Towline's writes take about 3 ms with or without the plug-in, probably for their sync. Three runs on an idle machine, with ten times as many writes, exceeded their 90 s limit and gave no figure. Alternating runs on an idle machine are still missing.
