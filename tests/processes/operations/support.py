"""Shared support of the `operations` scripts: a cluster with one network namespace per node.

The script's own namespace routes between the nodes, and nftables drops forwarded packets there.
Clients run in the script's namespace, so they reach every running node during any partition.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

BINARY = os.environ["TORPOR_BINARY"]
IS_CONTROL = "--control" in sys.argv
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
START_TIME = time.monotonic()


def log_message(*parts):
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *parts, flush=True)


def report_result(has_bug, expected, actual):
    print(f"expected: {expected}; actual: {actual}", flush=True)
    sys.exit(1 if has_bug else 0)


def enter_network_namespace():
    if not os.environ.get("SCRIPT_IN_NAMESPACE"):
        environment = {**os.environ, "SCRIPT_IN_NAMESPACE": "1"}
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], environment)
    run_tool("ip", "link", "set", "lo", "up")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def run_tool(*arguments, stdin=None):
    subprocess.run(list(map(str, arguments)), input=stdin, text=True, check=True)


def wait_until(predicate, timeout_s, description=None):
    """Returns the first true result. After `timeout_s`, raises if `description` is set."""
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()):
        if time.monotonic() > deadline:
            if description:
                raise TimeoutError(
                    f"timeout of {timeout_s} s expired while waiting for {description}"
                )
            return result
        time.sleep(0.1)
    return result


def parse_json_lines(text):
    return [json.loads(line) for line in text.splitlines() if line.startswith("{")]


class Node:
    def __init__(self, cluster, name, role, zone, options):
        self.cluster, self.name, self.role, self.zone, self.options = (
            cluster,
            name,
            role,
            zone,
            list(options),
        )
        index = len(cluster.nodes) + 1
        self.host, self.process, self.id = f"10.77.{index}.2", None, None
        self.address = f"{self.host}:7400"
        self.data_directory = cluster.directory / name
        self.log_path = cluster.directory / f"{name}.log"
        self.namespace_process = subprocess.Popen(
            ["unshare", "--net", "cat"], stdin=subprocess.PIPE
        )
        pid, own_namespace = self.namespace_process.pid, os.readlink("/proc/self/ns/net")
        cluster.nodes[name] = self
        wait_until(
            lambda: os.readlink(f"/proc/{pid}/ns/net") != own_namespace, 5, "a network namespace"
        )
        run_tool(
            "ip",
            "-batch",
            "-",
            stdin=f"link add node{index} type veth peer name eth0 netns {pid}\n"
            f"address add 10.77.{index}.1/24 dev node{index}\nlink set node{index} up\n",
        )
        run_tool(
            "nsenter",
            "-t",
            pid,
            "-n",
            "ip",
            "-batch",
            "-",
            stdin=f"link set lo up\naddress add {self.host}/24 dev eth0\nlink set eth0 up\n"
            f"route add default via 10.77.{index}.1\n",
        )

    def start_process(self, *extra_options):
        command = [
            "nsenter",
            "-t",
            self.namespace_process.pid,
            "-n",
            BINARY,
            self.role,
            "--data-dir",
            self.data_directory,
            "--zone",
            self.zone,
            "--insecure",
            "--listen",
            self.address,
            "--peer-listen",
            f"{self.host}:7401",
            "--http-listen",
            f"{self.host}:7402",
        ]
        if self.role == "store":
            command += ["--workers", 2, "--memory", "256MB", *self.cluster.store_options]
        if self.role == "store" or self.cluster.is_initialized:
            command += ["--endpoints", self.cluster.format_endpoints(excluded_node=self)]
        with self.log_path.open("a") as log_file:
            self.process = subprocess.Popen(
                list(map(str, [*command, *self.options, *extra_options])),
                stdout=log_file,
                stderr=log_file,
            )
        return self

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def send_signal(self, signal_number):
        if self.is_running():
            self.process.send_signal(signal_number)

    def stop_process(self, signal_number=signal.SIGKILL):
        self.send_signal(signal_number)
        if self.process:
            self.process.wait()

    def delete_data(self):
        self.stop_process()
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def copy_data(self, suffix="copy"):
        """Takes an atomic copy of the data directory, like a disk snapshot."""
        self.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        run_tool("cp", "-a", self.data_directory, f"{self.data_directory}.{suffix}")
        self.send_signal(signal.SIGCONT)

    def restore_data(self, suffix="copy"):
        self.delete_data()
        run_tool("cp", "-a", f"{self.data_directory}.{suffix}", self.data_directory)

    def restore_snapshot(self, suffix="copy"):
        """Is restore_data, but keeps the files' creation times, as a block device does."""
        self.stop_process()
        copy_path = Path(f"{self.data_directory}.{suffix}")
        for path in list(self.data_directory.rglob("*")):
            if path.is_file() and not (copy_path / path.relative_to(self.data_directory)).exists():
                path.unlink()
        run_tool("cp", "-a", f"{copy_path}/.", self.data_directory)

    def fetch_readiness(self):
        """Returns the HTTP status and the body of /readyz, or (0, "") without an answer."""
        try:
            with HTTP_CLIENT.open(f"http://{self.host}:7402/readyz", timeout=1) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode().strip()
        except OSError:
            return 0, ""

    def wait_until_ready(self, timeout_s=60):
        wait_until(lambda: self.fetch_readiness()[0] == 200, timeout_s, f"/readyz of {self.name}")


class Cluster:
    """Has the members `pa`, `pb` and `pc`, and a store for each of `store_names`, whose first letter is its zone."""

    def __init__(self, store_names=("a1", "b1", "c1"), split_keys=(), store_options=()):
        self.store_names, self.split_keys, self.store_options = (
            store_names,
            split_keys,
            list(store_options),
        )
        self.nodes, self.client_processes, self.is_initialized = {}, [], False

    def __getitem__(self, name):
        return self.nodes[name]

    def __enter__(self):
        enter_network_namespace()
        self.directory = Path(tempfile.mkdtemp(prefix="torpor-operations-"))
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
            for zone in "abc":
                self.add_node(f"p{zone}", "placement", zone)
            for name in self.store_names:
                self.add_node(name, "store", name[0])
            for node in self.nodes.values():
                node.start_process()
            (self.directory / "split-keys").write_text("\n".join(self.split_keys))
            split_options = (
                ["--split-keys", self.directory / "split-keys"] if self.split_keys else []
            )
            self.run_command(
                "init",
                "--stores",
                len(self.store_names),
                "--timeout",
                "60s",
                *split_options,
                endpoints=",".join(self[f"p{zone}"].address for zone in "abc"),
                check=True,
            )
            self.is_initialized = True
            for node in self.nodes.values():
                node.wait_until_ready()
            self.refresh_node_ids()
        except BaseException:
            self.__exit__(*sys.exc_info())
            raise
        return self

    def __exit__(self, error_type, error, _):
        processes = [
            process
            for node in self.nodes.values()
            for process in (node.process, node.namespace_process)
        ]
        for process in filter(None, processes + self.client_processes):
            process.kill()
            process.wait()
        if log_directory := os.environ.get("KEEP_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(self.directory, ignore_errors=True)
        if error_type and issubclass(error_type, Exception):
            import traceback

            traceback.print_exception(error)
            print("expected: a complete run; actual: the script failed before its check")
            sys.exit(2)

    def add_node(self, name, role, zone, options=()):
        return Node(self, name, role, zone, options)

    def format_endpoints(self, excluded_node=None):
        return ",".join(node.address for node in self.nodes.values() if node is not excluded_node)

    def build_command(self, arguments, endpoints=None):
        running_addresses = ",".join(
            node.address for node in self.nodes.values() if node.is_running()
        )
        return [BINARY, *map(str, arguments), "--endpoints", endpoints or running_addresses]

    def run_command(self, *arguments, stdin=None, endpoints=None, check=False, timeout_s=180):
        command = self.build_command(arguments, endpoints)
        try:
            result = subprocess.run(
                command, input=stdin, capture_output=True, text=True, timeout=timeout_s
            )
        except subprocess.TimeoutExpired as error:
            result = subprocess.CompletedProcess(
                command, 124, (error.stdout or b"").decode(), "killed by the script"
            )
        if check and result.returncode:
            raise RuntimeError(
                f"torpor {arguments} exited with {result.returncode}: {result.stderr}"
            )
        return result

    def run_json_command(self, *arguments, check=True, **options):
        return parse_json_lines(
            self.run_command(*arguments, "--json", check=check, **options).stdout
        )

    def run_logged_command(self, *arguments, **options):
        result = self.run_command(*arguments, **options)
        output = (result.stdout + result.stderr).strip()
        log_message(
            f"torpor {' '.join(map(str, arguments))} -> exit {result.returncode}: {output[:1500]}"
        )
        return result

    def start_command(self, *arguments, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
        process = subprocess.Popen(
            self.build_command(arguments), stdout=stdout, stderr=stderr, text=True
        )
        self.client_processes.append(process)
        return process

    def refresh_node_ids(self):
        id_by_address = {
            node["address"]: node["id"] for node in self.run_json_command("node", "list")
        }
        for node in self.nodes.values():
            node.id = id_by_address.get(node.address, node.id)

    def get_status(self):
        return (self.run_json_command("status", check=False) or [{}])[0]

    def wait_until_healthy(self, timeout_s=60):
        wait_until(
            lambda: self.get_status().get("health") == "healthy", timeout_s, "the health `healthy`"
        )

    def get_value(self, key, *options):
        """Returns the value, None for an absent key, or the error text."""
        result = self.run_command("get", key, "--json", *options)
        return (
            f"<{result.stderr.splitlines()[0]}>"
            if result.returncode
            else json.loads(result.stdout)["value"]
        )

    def restore_zone_behind_writes(self, restore_node):
        """Zones a and b change `key` from "old" to "acknowledged" while zone c is down. Zone b then
        crashes, zone a returns to its state before that write, and zone c starts."""
        zone_a, zone_b, zone_c = ([self[f"p{zone}"], self[f"{zone}1"]] for zone in "abc")
        self.run_command("put", "key", "old", check=True)
        wait_until(lambda: self.get_value("key", "--store", self["c1"].id) == "old", 30, "c1")
        for node in zone_c:
            node.stop_process()
        for node in zone_a:
            node.copy_data()
        self.run_command("put", "key", "acknowledged", check=True)
        # With this write, zone b logs that the previous one has committed.
        self.run_command("put", "key", "acknowledged", check=True)
        for node in zone_b:
            node.stop_process()
        for node in zone_a:
            restore_node(node)
        for node in zone_a + zone_c:
            node.start_process()

    def import_rows(self, rows):
        path = self.directory / "rows.jsonl"
        path.write_text(
            "".join(json.dumps({"key": key, "value": value}) + "\n" for key, value in rows)
        )
        self.run_command("import", path, check=True)
        path.unlink()

    def set_partitions(self, *name_groups):
        """Replaces the drop rules. Each argument is a pair of lists of node names that cannot reach each other."""
        links = [
            (self[left].host, self[right].host)
            for lefts, rights in name_groups
            for left in lefts
            for right in rights
        ]
        rules = "".join(
            f"ip saddr {a} ip daddr {b} drop\nip saddr {b} ip daddr {a} drop\n" for a, b in links
        )
        run_tool(
            "nft",
            "-f",
            "-",
            stdin="table ip faults\ndelete table ip faults\ntable ip faults {\nchain forward {\n"
            f"type filter hook forward priority 0;\n{rules}}}\n}}\n",
        )
