"""Disk faults of the voters, and one cluster default that shows which changes the quorum has kept."""
from harness import *

BROKER_RESOURCE = 4
OLD_RETENTION_MS, NEW_RETENTION_MS = 1_000_000, 2_000_000


def describe_quorum(cluster):
    """Returns the description from the controller that leads and has committed, or None."""
    if leader_id := cluster.find_quorum_leader():
        topics = cluster.send_request(leader_id, "DescribeQuorum", 0, {"topics": [{"topicName": "__cluster_metadata", "partitions": [{"partitionIndex": 0}]}]})["topics"]
        return topics and not topics[0]["partitions"][0]["errorCode"] and topics[0]["partitions"][0]


def wait_for_voters(cluster):
    """Returns the leader's id once every voter has reached the high watermark."""
    def find_leader():
        quorum = describe_quorum(cluster)
        return quorum and all(row["logEndOffset"] >= quorum["highWatermark"] for row in quorum["currentVoters"]) and quorum["leaderId"]
    return wait_until(find_leader, 90, "a quorum leader whose voters have caught up")


def commit_retention(cluster, value):
    wait_until(lambda: (leader_id := cluster.find_quorum_leader()) and cluster.set_configs(leader_id, "", {"log.retention.ms": value}, BROKER_RESOURCE)[0] == 0, 40, "a commit")


def read_retention(cluster):
    def try_read():
        leader_id = cluster.find_quorum_leader()
        result = leader_id and cluster.send_request(leader_id, "DescribeConfigs", 2, {"includeSynonyms": False, "resources": [
            {"resourceType": BROKER_RESOURCE, "resourceName": "", "configurationKeys": None}]})["results"][0]
        return result and next((int(row["value"]) for row in result["configs"] if row["name"] == "log.retention.ms"), None)
    return wait_until(try_read, 90, "log.retention.ms")


def copy_volume(cluster, node_id):
    """Models a volume snapshot. The node is suspended during the copy."""
    node = cluster.nodes[node_id]
    cluster.signal_nodes(signal.SIGSTOP, node_id)
    subprocess.run(["cp", "-a", "--sparse=always", node.log_directories[0], node.directory / "copy"], check=True)
    cluster.signal_nodes(signal.SIGCONT, node_id)


def restore_volume(cluster, node_id):
    node = cluster.nodes[node_id]
    shutil.rmtree(node.log_directories[0])
    (node.directory / "copy").rename(node.log_directories[0])


def cut_power(cluster, *node_ids):
    cluster.signal_nodes(signal.SIGSTOP, *node_ids)
    cluster.kill_nodes(*node_ids)
    cluster.delete_witnesses(*node_ids)
