"""The steps of docs/swap.md."""
from cluster import *

SHELL_FUNCTIONS = r'''
id=$(sed -n 's/^node.id=//p' $config)
towline() { "$TOWLINE" "$@"; }
wait_until_safe() { until towline quorum safe-to-stop $id --config $config; do [ $? = 1 ] || return; sleep 2; done; }
wait_until_in_sync() {
  towline status --json --watch --config $config | jq --unbuffered --argjson id $id --arg kind $1 '.partitions.underReplicated == 0
    and all(.voters[], .brokers[] | select(.id == $id); .kind == $kind and .state != "fenced" and (.lag.lagging | not))' | grep -q true
}
'''


def run_shell_function(node, command, timeout=60):
    """Returns (exit status, output). The status is None after timeout seconds."""
    process = subprocess.Popen(["bash", "-c", SHELL_FUNCTIONS + command], text=True, start_new_session=True,
                               env=dict(node.build_environment(), config=node.config_path),
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    try:
        output = process.communicate(timeout=timeout)[0]
        return process.returncode, output[-600:]
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGKILL)
        return None, process.communicate()[0][-600:]
    finally:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)


def require_success(node, command):
    status, output = run_shell_function(node, command)
    if status != 0:
        raise HarnessError("%s on node %d ended with status=%s: %s" % (command, node.id, status, output))


def run_preflight(node):
    result = node.run_towline("preflight", node.config_path)
    log_step("preflight of node %d exits with %d" % (node.id, result.returncode),
             *[line[:300] for line in result.stdout.splitlines() if re.search("FAIL|ignores|differ|(?i:warn).*peers", line)])
    return result


def replace_node(node, kind, checks_safety=True):
    if checks_safety:
        require_success(node, "wait_until_safe")
    node.stop_process()
    if kind == "stock" and "broker" in node.roles:
        node.run_towline("checkpoint", node.config_path, check=True)
    node.start_process(kind)
    require_success(node, "wait_until_in_sync " + ("stock" if kind == "stock" else "towline"))
    log_step("node %d runs %s" % (node.id, kind))
