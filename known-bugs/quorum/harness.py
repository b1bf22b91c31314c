"""A loopback cluster of real processes, and single Kafka requests without retries."""
import asyncio, base64, concurrent.futures, glob, itertools, json, os, pathlib, re, shutil, signal, socket, struct, subprocess, sys, tempfile, threading, time, uuid

SOURCE_DIRECTORY = pathlib.Path(__file__).resolve().parent
HOST = "127.0.0.1"
IS_CONTROL = os.environ.get("CONTROL") == "1"
CRC_TABLE = []
for value in range(256):
    for _ in range(8):
        value = value >> 1 ^ 0x82F63B78 if value & 1 else value >> 1
    CRC_TABLE.append(value)


class RequestFailure(Exception):
    pass


def log(*values):
    print(time.strftime("%H:%M:%S"), *values, flush=True)


def poll_until(condition, timeout_seconds):
    """Returns the first true result of condition, or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        try:
            if result := condition():
                return result
        except RequestFailure:
            pass
        time.sleep(0.05)
    return None


def wait_until(condition, timeout_seconds, description):
    if result := poll_until(condition, timeout_seconds):
        return result
    raise TimeoutError(f"Timed out after {timeout_seconds} s waiting for {description}")


def encode_varint(value):
    value, encoded = (value << 1) ^ (value >> 63), b""
    while value > 127:
        encoded, value = encoded + bytes([value & 127 | 128]), value >> 7
    return encoded + bytes([value])


def decode_varint(data, position):
    value = shift = 0
    while True:
        value |= (data[position] & 127) << shift
        position, shift = position + 1, shift + 7
        if data[position - 1] < 128:
            return (value >> 1) ^ -(value & 1), position


def encode_batch(values, producer_id=-1, producer_epoch=-1, sequence=-1):
    """Each of values is a string, or a (key, value or None) pair."""
    records = b""
    for index, item in enumerate(values):
        record = b"\0\0" + encode_varint(index)
        for field in item if isinstance(item, tuple) else (item, item):
            record += encode_varint(-1) if field is None else encode_varint(len(field)) + field.encode()
        records += encode_varint(len(record) + 1) + record + b"\0"
    now_ms = int(time.time() * 1000)
    body = struct.pack(">hiqqqhii", 0, len(values) - 1, now_ms, now_ms, producer_id, producer_epoch, sequence, len(values)) + records
    crc = 0xFFFFFFFF
    for byte in body:
        crc = CRC_TABLE[(crc ^ byte) & 255] ^ crc >> 8
    return struct.pack(">qiibI", 0, len(body) + 9, -1, 2, crc ^ 0xFFFFFFFF) + body


def decode_batches(data):
    """Returns the (offset, key, value) rows of uncompressed batches, and the offset after the last batch."""
    rows, next_offset, start = [], None, 0
    while start + 61 <= len(data):
        base_offset, size = struct.unpack_from(">qi", data, start)
        if start + 12 + size > len(data):
            break
        next_offset, position = base_offset + struct.unpack_from(">i", data, start + 23)[0] + 1, start + 61
        for _ in range(struct.unpack_from(">i", data, start + 57)[0]):
            length, cursor = decode_varint(data, position)
            position = cursor + length
            _, cursor = decode_varint(data, cursor + 1)
            offset_delta, cursor = decode_varint(data, cursor)
            row = [base_offset + offset_delta]
            for _ in range(2):
                length, cursor = decode_varint(data, cursor)
                row.append(None if length < 0 else data[cursor:cursor + length].decode("latin1"))
                cursor += max(length, 0)
            rows.append(tuple(row))
        start += 12 + size
    return rows, next_offset


def generate_uuid():
    return "A" + base64.urlsafe_b64encode(uuid.uuid4().bytes).decode()[1:21] + "A"


def find_socket_inode(local_port, remote_port):
    """Returns the inode of one loopback TCP socket, or None. remote_port=0 selects a listener."""
    address = socket.inet_aton(HOST) + bytes(12)
    request = struct.pack("=BBBBI", socket.AF_INET, socket.IPPROTO_TCP, 0, 0, 0xFFFFFFFF) + struct.pack(">HH", local_port, remote_port)
    request += address + address + struct.pack("=III", 0, 0xFFFFFFFF, 0xFFFFFFFF)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, 4) as netlink:
        netlink.send(struct.pack("=IHHII", 16 + len(request), 20, 1, 0, 0) + request)
        response = netlink.recv(4096)
    return struct.unpack_from("=I", response, 84)[0] if struct.unpack_from("=H", response, 4)[0] == 20 else None


class Node:
    def __init__(self, node_id, is_broker, first_port, directory, directory_count):
        self.node_id, self.is_broker, self.directory = node_id, is_broker, directory
        self.client_port, self.internal_port, self.proxy_port = range(first_port, first_port + 3)
        self.log_directories = [directory / f"data{index}" for index in range(directory_count)]
        self.properties, self.process, self.release, self.environment = [], None, "towline", {}

    @property
    def is_stock(self):
        return self.release not in ("towline", "previous")

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def has_socket(self, inode):
        for path in glob.glob(f"/proc/{self.process.pid}/fd/*") if self.is_running() else []:
            try:
                if os.readlink(path) == f"socket:[{inode}]":
                    return True
            except OSError:
                pass
        return False


class Cluster:
    """Brokers have ids from 1 and controllers from 101. With uses_proxies, block_links can delay the traffic between nodes.

    dynamic_voter_count selects a dynamic quorum with that many initial voters. started_ids, by default all nodes, start on entry.
    """

    def __init__(self, broker_count=3, controller_count=1, directory_count=1, properties=(), format_arguments=(), uses_proxies=False,
                 dynamic_voter_count=0, started_ids=None, heap="300m", releases=()):
        self.directory = pathlib.Path(tempfile.mkdtemp(prefix="towline-"))
        self.cluster_id, self.heap = generate_uuid(), heap
        self.properties, self.format_arguments, self.uses_proxies = list(properties), list(format_arguments), uses_proxies
        self.broker_ids, self.controller_ids = list(range(1, broker_count + 1)), list(range(101, 101 + controller_count))
        base_port = int(os.environ.get("BASE_PORT", 16000))
        self.nodes = {node_id: Node(node_id, node_id < 100, base_port + 3 * index, self.directory / f"node{node_id}", directory_count if node_id < 100 else 1)
                      for index, node_id in enumerate(self.controller_ids + self.broker_ids)}
        for node, release in zip(self.nodes.values(), releases):
            node.release = release
        self.response_delay_seconds = 0
        self.started_ids = list(self.nodes) if started_ids is None else started_ids
        self.directory_ids = {node_id: generate_uuid() for node_id in self.controller_ids[:dynamic_voter_count]}
        self.futures, self.request_ids, self.lock = {}, itertools.count(), threading.Lock()
        # frame_filter(client_id, server_id, api_key, is_request) delays the frames for which it is true.
        self.blocked_links, self.frame_filter, self.bridge = set(), None, None

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
            classpath = subprocess.check_output([os.environ["STOCK_KAFKA"], "4.4.0", "classpath"], text=True).strip()
            self.java_command = [os.environ["JAVA_HOME"] + "/bin/java", "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", classpath]
            self.bridge = subprocess.Popen([*self.java_command, SOURCE_DIRECTORY / "Bridge.java"], stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                                           stderr=open(self.directory / "bridge.log", "w"), text=True)
            threading.Thread(target=self.read_responses, daemon=True).start()
            if self.uses_proxies:
                self.loop = asyncio.new_event_loop()
                threading.Thread(target=self.loop.run_forever, daemon=True).start()
                for node in self.nodes.values():
                    asyncio.run_coroutine_threadsafe(self.serve_proxy(node), self.loop)
            with concurrent.futures.ThreadPoolExecutor(4) as executor:
                list(executor.map(self.format_node, self.nodes))
            self.start_nodes(*self.started_ids)
            self.wait_for_brokers(*set(self.broker_ids) & set(self.started_ids))
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.kill_nodes(*self.nodes)
        if self.bridge:
            self.bridge.kill()
        shutil.rmtree(f"/dev/shm/towline-{os.getuid()}{self.directory}", ignore_errors=True)
        if output_directory := os.environ.get("LOG_DIRECTORY"):
            os.makedirs(output_directory, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, output_directory)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_internal_address(self, node_id):
        return f"{HOST}:{self.nodes[node_id].proxy_port if self.uses_proxies else self.nodes[node_id].internal_port}"

    def spawn_process(self, node, command, *arguments):
        name = "INTERNAL" if node.is_broker else "CONTROLLER"
        client_listener = f"CLIENT://{HOST}:{node.client_port}," if node.is_broker else ""
        lines = [f"process.roles={'broker' if node.is_broker else 'controller'}", f"node.id={node.node_id}", "controller.listener.names=CONTROLLER",
                 "log.dirs=" + ",".join(map(str, node.log_directories)), "inter.broker.listener.name=INTERNAL",
                 "listener.security.protocol.map=CLIENT:PLAINTEXT,INTERNAL:PLAINTEXT,CONTROLLER:PLAINTEXT",
                 "controller.quorum.bootstrap.servers=" + ",".join(map(self.get_internal_address, self.controller_ids)) if self.directory_ids else
                 "controller.quorum.voters=" + ",".join(f"{voter_id}@{self.get_internal_address(voter_id)}" for voter_id in self.controller_ids),
                 f"listeners={client_listener}{name}://{HOST}:{node.internal_port}", f"advertised.listeners={client_listener}{name}://{self.get_internal_address(node.node_id)}",
                 "min.insync.replicas=2" if node.is_stock else "towline.http.listener=", *self.properties, *node.properties]
        node.directory.mkdir(exist_ok=True)
        properties_file = node.directory / "node.properties"
        properties_file.write_text("\n".join(lines).replace("{id}", str(node.node_id)) + "\n")
        arguments = ["format", "--config", properties_file, *arguments] if command == "format" else ["server", properties_file]
        launcher = [os.environ["STOCK_KAFKA"], node.release] + ["storage"] * (command == "format") if node.is_stock else [os.environ["TOWLINE_PREVIOUS" if node.release == "previous" else "TOWLINE"]]
        options = f"-Xmx{self.heap} -XX:ActiveProcessorCount=2"
        with open(self.directory / f"node{node.node_id}.log", "a") as output:
            return subprocess.Popen(launcher + arguments, stdin=subprocess.DEVNULL, stdout=output, stderr=output, cwd=node.directory,
                                    env=os.environ | node.environment | {"TOWLINE_JAVA_OPTS": options, "STOCK_JAVA_OPTS": options + " -XX:TieredStopAtLevel=1"})

    def format_node(self, node_id):
        node = self.nodes[node_id]
        arguments = list(self.format_arguments)
        if list(self.directory_ids) == [node_id]:
            arguments += ["--standalone"]
        elif node_id in self.directory_ids:
            arguments += ["--initial-controllers", ",".join(f"{key}@{self.get_internal_address(key)}:{value}" for key, value in self.directory_ids.items())]
        elif self.directory_ids:
            arguments += ["--no-initial-controllers"]
        if self.spawn_process(node, "format", "--cluster-id", self.cluster_id, "--ignore-formatted", *arguments).wait() != 0:
            raise RuntimeError(f"Cannot format node_id={node_id}: {self.read_log(node_id)}")

    def delete_witnesses(self, *node_ids):
        """Models a reboot, which erases the default witness."""
        for node_id in node_ids:
            shutil.rmtree(f"/dev/shm/towline-{os.getuid()}{self.nodes[node_id].directory}", ignore_errors=True)

    def cut_power(self, *node_ids):
        self.signal_nodes(signal.SIGSTOP, *node_ids)
        self.kill_nodes(*node_ids)
        self.delete_witnesses(*node_ids)

    def copy_volumes(self, *node_ids):
        """Models a volume snapshot. The node is suspended during the copy."""
        for node in map(self.nodes.get, node_ids):
            self.signal_nodes(signal.SIGSTOP, node.node_id)
            subprocess.run(["cp", "-a", "--sparse=always", node.log_directories[0], node.directory / "copy"], check=True)
            self.signal_nodes(signal.SIGCONT, node.node_id)

    def restore_volumes(self, *node_ids):
        for node in map(self.nodes.get, node_ids):
            shutil.rmtree(node.log_directories[0])
            (node.directory / "copy").rename(node.log_directories[0])

    def replace_disk(self, node_id):
        self.cut_power(node_id)
        shutil.rmtree(self.nodes[node_id].log_directories[0])
        self.format_node(node_id)

    def run_tool(self, node_id, *arguments):
        command = [os.environ["TOWLINE"], *map(str, arguments), "--config", self.nodes[node_id].directory / "node.properties"]
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=90).stdout

    def read_log(self, node_id):
        return (self.directory / f"node{node_id}.log").read_text(errors="replace")

    def print_log_lines(self, node_id, pattern, max_count=3):
        for line in [line for line in self.read_log(node_id).splitlines() if re.search(pattern, line)][-max_count:]:
            print(f"  node {node_id}: {line[:360]}", flush=True)

    def start_nodes(self, *node_ids):
        for node in map(self.nodes.get, node_ids):
            if not node.is_running():
                node.process = self.spawn_process(node, "server")

    def signal_nodes(self, signal_number, *node_ids):
        for node in map(self.nodes.get, node_ids):
            if node.is_running():
                node.process.send_signal(signal_number)

    def kill_nodes(self, *node_ids, signal_number=signal.SIGKILL):
        self.signal_nodes(signal_number, *node_ids)
        for node in map(self.nodes.get, node_ids):
            if node.process:
                node.process.wait(70)

    def stop_nodes(self, *node_ids):
        """Stops the nodes with SIGTERM, one after the other."""
        for node_id in node_ids:
            self.kill_nodes(node_id, signal_number=signal.SIGTERM)

    def block_links(self, first_ids, second_ids):
        self.blocked_links = self.blocked_links | {link for first in first_ids for second in second_ids for link in ((first, second), (second, first))}

    def heal_links(self):
        self.blocked_links, self.frame_filter = set(), None

    async def serve_proxy(self, node):
        """Listens only while the node does, so that an ended node refuses connections."""
        server = None
        while True:
            is_listening = find_socket_inode(node.internal_port, 0) is not None
            if is_listening and server is None:
                server = await asyncio.start_server(lambda reader, writer: self.relay_connection(node, reader, writer), HOST, node.proxy_port)
            elif server and not is_listening:
                server.close()
                server = None
            await asyncio.sleep(0.02)

    async def relay_connection(self, node, client_reader, client_writer):
        try:
            inode = find_socket_inode(client_writer.get_extra_info("peername")[1], node.proxy_port)
            client_id = next((other.node_id for other in self.nodes.values() if inode and other.has_socket(inode)), None)
            server_reader, server_writer = await asyncio.open_connection(HOST, node.internal_port)
        except (OSError, StopIteration, TypeError):
            client_writer.transport.abort()
            return
        api_key = None

        async def copy_frames(reader, writer, is_request):
            nonlocal api_key
            frame = b"start"
            while frame and not writer.is_closing():
                try:
                    size = await reader.readexactly(4)
                    frame = size + await reader.readexactly(int.from_bytes(size, "big"))
                except (OSError, asyncio.IncompleteReadError):
                    frame = b""
                if is_request and frame:
                    api_key = int.from_bytes(frame[4:6], "big")
                if not is_request and self.response_delay_seconds:
                    await asyncio.sleep(self.response_delay_seconds)
                while (client_id, node.node_id) in self.blocked_links or (frame and (frame_filter := self.frame_filter) and frame_filter(client_id, node.node_id, api_key, is_request)):
                    await asyncio.sleep(0.02)
                if not writer.is_closing():
                    writer.write(frame)
            writer.close()

        await asyncio.gather(copy_frames(client_reader, server_writer, True), copy_frames(server_reader, client_writer, False))

    def read_responses(self):
        for line in self.bridge.stdout:
            response = json.loads(line)
            self.futures.pop(response["id"]).set_result(response)

    def send_request(self, node_id, api, version, body, timeout_ms=10000, client_id="bridge"):
        node = self.nodes[node_id]
        with self.lock:
            request_id = next(self.request_ids)
            future = self.futures[request_id] = concurrent.futures.Future()
            print(json.dumps({"id": request_id, "api": api, "version": version, "body": body, "timeout_ms": timeout_ms, "client_id": client_id,
                              "port": node.client_port if node.is_broker else node.internal_port}), file=self.bridge.stdin, flush=True)
        response = future.result(timeout_ms / 1000 + 60)
        if "failure" in response:
            raise RequestFailure(f"{api} to node_id={node_id}: {response['failure']}")
        return response["body"]

    def get_address(self, *broker_ids):
        return ",".join(f"{HOST}:{self.nodes[broker_id].client_port}" for broker_id in broker_ids)

    def list_brokers(self, broker_id):
        return {broker["nodeId"] for broker in self.send_request(broker_id, "Metadata", 7, {"topics": [], "allowAutoTopicCreation": False}, 2000)["brokers"]}

    def wait_for_brokers(self, *broker_ids):
        wait_until(lambda: all(self.list_brokers(broker_id) >= set(broker_ids) for broker_id in broker_ids), 90, f"brokers {broker_ids}")

    def create_topic(self, broker_id, topic, assignments, configs={}):
        result = self.send_request(broker_id, "CreateTopics", 4, {"timeoutMs": 10000, "validateOnly": False, "topics": [{
            "name": topic, "numPartitions": -1, "replicationFactor": -1, "configs": [{"name": key, "value": str(value)} for key, value in configs.items()],
            "assignments": [{"partitionIndex": index, "brokerIds": replicas} for index, replicas in enumerate(assignments)]}]})["topics"][0]
        if result["errorCode"]:
            raise RuntimeError(f"Cannot create topic={topic}: {result}")

    def describe_topic(self, broker_id, topic):
        response = self.send_request(broker_id, "DescribeTopicPartitions", 0, {"topics": [{"name": topic}], "responsePartitionLimit": 2000, "cursor": None}, 2000)
        if response["topics"][0]["errorCode"]:
            raise RequestFailure(f"Cannot describe topic={topic}: {response}")
        return [{"leader": row["leaderId"], "epoch": row["leaderEpoch"], "replicas": row["replicaNodes"], "isr": sorted(row["isrNodes"]),
                 "elr": row["eligibleLeaderReplicas"], "last_known_elr": row["lastKnownElr"], "offline": row["offlineReplicas"]}
                for row in sorted(response["topics"][0]["partitions"], key=lambda row: row["partitionIndex"])]

    def describe_partition(self, broker_id, topic, partition=0):
        return self.describe_topic(broker_id, topic)[partition]

    def wait_for_state(self, broker_id, topic, partition=0, timeout_seconds=45, **expected):
        wait_until(lambda: expected.items() <= self.describe_partition(broker_id, topic, partition).items(), timeout_seconds, f"{topic}-{partition} to have {expected}")

    def produce_batch(self, broker_id, topic, values, partition=0, acks=-1, timeout_ms=5000, **producer):
        """Returns (error code, base offset)."""
        records = base64.b64encode(values if isinstance(values, bytes) else encode_batch(values, **producer)).decode()
        result = self.send_request(broker_id, "Produce", 9, {"transactionalId": None, "acks": acks, "timeoutMs": timeout_ms, "topicData": [
            {"name": topic, "partitionData": [{"index": partition, "records": records}]}]}, timeout_ms + 2500)["responses"][0]["partitionResponses"][0]
        return result["errorCode"], result["baseOffset"]

    def commit_batch(self, broker_id, topic, values, partition=0, **options):
        """Produces until acknowledged. It repeats only after errors that precede the append."""
        def try_produce():
            error_code, offset = self.produce_batch(broker_id, topic, values, partition, **options)
            if error_code not in (0, 3, 6, 19):
                raise RuntimeError(f"Produce to {topic}-{partition} failed with error_code={error_code}")
            return error_code == 0 and [offset]
        return wait_until(try_produce, 20, f"an acknowledgement from {topic}-{partition}")[0]

    def fetch_partition(self, broker_id, topic, offset, partition=0, replica_id=-1, rack="", timeout_ms=5000):
        result = self.send_request(broker_id, "Fetch", 11, {
            "replicaId": replica_id, "maxWaitMs": 0, "minBytes": 0, "maxBytes": 1 << 20, "isolationLevel": 0, "sessionId": 0, "sessionEpoch": -1,
            "forgottenTopicsData": [], "rackId": rack, "topics": [{"topic": topic, "partitions": [
                {"partition": partition, "currentLeaderEpoch": -1, "fetchOffset": offset, "logStartOffset": -1, "partitionMaxBytes": 1 << 20}]}]},
            timeout_ms)["responses"][0]["partitions"][0]
        rows, result["next_offset"] = decode_batches(base64.b64decode(result.pop("records") or ""))
        result["rows"] = [row for row in rows if row[0] >= offset]
        return result

    def read_partition(self, broker_id, topic, partition=0, offset=0, replica_id=-1):
        rows = []
        while (result := self.fetch_partition(broker_id, topic, offset, partition, replica_id))["next_offset"]:
            rows, offset = rows + result["rows"], result["next_offset"]
        if result["errorCode"]:
            raise RequestFailure(f"Fetch of {topic}-{partition} at offset={offset} failed with error_code={result['errorCode']}")
        return rows

    def list_offset(self, broker_id, topic, partition=0, timestamp=-1, timeout_ms=5000):
        """Returns (error code, offset)."""
        result = self.send_request(broker_id, "ListOffsets", 7, {"replicaId": -1, "isolationLevel": 0, "topics": [{"name": topic, "partitions": [
            {"partitionIndex": partition, "currentLeaderEpoch": -1, "timestamp": timestamp}]}]}, timeout_ms)["topics"][0]["partitions"][0]
        return result["errorCode"], result["offset"]

    def set_configs(self, node_id, name, configs, resource_type=2):
        """A value of None deletes the key. Returns (error code, message)."""
        result = self.send_request(node_id, "IncrementalAlterConfigs", 1, {"validateOnly": False, "resources": [{"resourceType": resource_type, "resourceName": name, "configs": [
            {"name": key, "configOperation": int(value is None), "value": None if value is None else str(value)} for key, value in configs.items()]}]})["responses"][0]
        return result["errorCode"], result["errorMessage"]

    def reassign_partition(self, broker_id, topic, replicas, partition=0):
        """replicas=None cancels. Returns the error code."""
        response = self.send_request(broker_id, "AlterPartitionReassignments", 0, {"timeoutMs": 10000, "topics": [
            {"name": topic, "partitions": [{"partitionIndex": partition, "replicas": replicas}]}]})
        return response["errorCode"] or response["responses"][0]["partitions"][0]["errorCode"]

    def elect_leader(self, broker_id, topic, partition=0, is_unclean=False):
        response = self.send_request(broker_id, "ElectLeaders", 2, {"electionType": int(is_unclean), "timeoutMs": 10000, "topicPartitions": [{"topic": topic, "partitions": [partition]}]})
        return response["errorCode"] or response["replicaElectionResults"][0]["partitionResult"][0]["errorCode"]

    def create_producer_id(self, broker_id):
        request = {"transactionalId": None, "transactionTimeoutMs": 1000}
        return wait_until(lambda: (response := self.send_request(broker_id, "InitProducerId", 1, request))["errorCode"] == 0 and response, 20, "a producer id")["producerId"]

    def get_config(self, node_id, name, key, resource_type=2):
        """Returns (value, source), or None if the resource lacks the key."""
        result = self.send_request(node_id, "DescribeConfigs", 2, {"includeSynonyms": False, "resources": [
            {"resourceType": resource_type, "resourceName": name, "configurationKeys": None}]})["results"][0]
        if result["errorCode"]:
            raise RequestFailure(f"Cannot describe the configs of name={name}: {result}")
        return next(((row["value"], row["configSource"]) for row in result["configs"] if row["name"] == key), None)

    def read_values(self, broker_id, topic):
        """Returns the values of partition 0 from the leader that broker_id names."""
        def try_read():
            leader_id = self.describe_partition(broker_id, topic)["leader"]
            return leader_id > 0 and [[row[2] for row in self.read_partition(leader_id, topic)]]
        return wait_until(try_read, 30, f"a read of topic={topic}")[0]

    def describe_quorum(self, *node_ids):
        """Returns the description from the first of node_ids, by default all controllers, that leads and has committed; or None."""
        for node_id in node_ids or self.controller_ids:
            try:
                response = self.send_request(node_id, "DescribeQuorum", 2, {"topics": [{"topicName": "__cluster_metadata", "partitions": [{"partitionIndex": 0}]}]}, 1500)
            except RequestFailure:
                continue
            if not response["errorCode"] and not (quorum := response["topics"][0]["partitions"][0])["errorCode"] and quorum["highWatermark"] > 0:
                return quorum
        return None

    def wait_for_quorum(self, *node_ids):
        """Returns the leader's id once node_ids have reached the high watermark."""
        def find_leader():
            quorum = self.describe_quorum()
            return quorum and set(node_ids) <= {row["replicaId"] for row in quorum["currentVoters"] + quorum["observers"]
                                                if row["logEndOffset"] >= quorum["highWatermark"]} and quorum["leaderId"]
        return wait_until(find_leader, 90, f"a quorum leader with replicas {node_ids}")

    def commit_retention(self, value, *node_ids):
        """Sets the cluster default of log.retention.ms on the leader among node_ids, until that is acknowledged."""
        wait_until(lambda: (quorum := self.describe_quorum(*node_ids)) and self.set_configs(quorum["leaderId"], "", {"log.retention.ms": value}, 4)[0] == 0, 40, "a commit")

    def read_retention(self, node_id):
        return int(wait_until(lambda: self.get_config(node_id, "", "log.retention.ms", 4), 20, "log.retention.ms")[0])

    def change_voter(self, leader_id, node_id, is_addition, timeout_ms=10000):
        """Returns the error code of AddRaftVoter or RemoveRaftVoter."""
        directory_id = re.search(r"directory\.id=(\S+)", (self.nodes[node_id].log_directories[0] / "meta.properties").read_text())[1]
        port = int(self.get_internal_address(node_id).split(":")[1])
        return self.send_request(leader_id, "AddRaftVoter" if is_addition else "RemoveRaftVoter", 0, {
            "clusterId": self.cluster_id, "timeoutMs": 8000, "voterId": node_id, "voterDirectoryId": directory_id,
            "listeners": [{"name": "CONTROLLER", "host": HOST, "port": port}]}, timeout_ms)["errorCode"]

    def commit_voter_change(self, node_id, is_addition):
        # DUPLICATE_VOTER and VOTER_NOT_FOUND answer the repetition of a change that took effect.
        wait_until(lambda: self.change_voter(self.wait_for_quorum(), node_id, is_addition) in (0, 126, 127), 60, f"the change of voter {node_id}")
