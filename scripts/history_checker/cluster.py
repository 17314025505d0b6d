"""The cluster's processes, links and disks. It changes nftables rules and mounts, so it must run in namespaces of its own."""
import base64
import itertools
import json
import os
import pathlib
import shutil
import signal
import ssl
import subprocess
import sys
import threading
import time
import urllib.request
from typing import Any

from disks import SHARED_MEMORY, LoopDisk, delete_shared_memory_files
from pgclient import Connection, SqlError

# The directory of the continuous backup, which loses power with the whole cluster.
BACKUP_DISK = "backup-disk"


def enter_namespaces() -> None:
    """Continue the program in new network and mount namespaces, with an empty /dev/shm."""
    if os.environ.get("PARENT_NAMESPACE") in (None, os.readlink("/proc/self/ns/net")):
        os.environ["PARENT_NAMESPACE"] = os.readlink("/proc/self/ns/net")
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", SHARED_MEMORY], check=True)


class Cluster:
    """Three zones. Node ROLE-N is in zone N mod 3. A node's group ID equals its port, so that nftables can match the sender."""

    def __init__(self, binary: str, base_port: int, directory: pathlib.Path, store_count: int, meta_flags: list[str], gateway_flags: list[str],
                 has_peer_ports: bool = True, has_loop_disks: bool = False, gateway_count: int = 3, machine_count: int | None = None):
        self.binary, self.directory, self.machine_count = binary, directory, machine_count or store_count
        self.gateways, self.metas = [f"gateway-{n}" for n in range(gateway_count)], [f"meta-{n}" for n in range(3)]
        self.stores = [f"store-{n}" for n in range(store_count)]
        self.names = self.gateways + self.metas + self.stores
        self.ports = {name: base_port + 2 * index for index, name in enumerate(self.names)}
        self.gateway_ports = [self.ports[name] for name in self.gateways]
        # The ports at which other nodes reach each node. Before 0.3.0, none reaches a gateway.
        self.peer_ports = self.ports | {name: base_port + 2 * len(self.names) + index for index, name in enumerate(self.gateways) if has_peer_ports}
        self.flags = {"gateway": ["--memory-limit", "512MiB", "--allow-commit-faults", "--shutdown-timeout", "20s", *gateway_flags],
                      "meta": ["--memory-limit", "128MiB", "--initial-stores", str(store_count), "--shutdown-timeout", "5s", *meta_flags],
                      "store": ["--memory-limit", "400MiB" if store_count <= 12 else "256MiB", "--query-threads", "2", "--shutdown-timeout", "5s"]}
        # Store or meta node -> the content of its fault file: ClockOffset and SyncDelay, in nanoseconds.
        self.file_faults: dict[str, dict[str, int]] = {name: {} for name in self.metas + self.stores}
        # Node -> the nftables rules of its network fault.
        self.packet_rules: dict[str, str] = {}
        self.packet_rules_lock = threading.Lock()
        self.url_parameters, self.http_headers = "sslmode=disable", dict[str, str]()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        for name in [*self.names, BACKUP_DISK]:
            (directory / name).mkdir()
        self.loop_disks = {name: LoopDisk(directory / name) for name in [*self.metas, *self.stores, BACKUP_DISK] if has_loop_disks}
        self.set_packet_rules(self.names[0], "")

    def enable_tls(self) -> None:
        credentials = self.directory / "credentials"
        subprocess.run([self.binary, "credentials", "create", "--dir", credentials, "--hosts", "127.0.0.1,localhost"], check=True, capture_output=True)
        for flags in self.flags.values():
            flags += ["--credentials-dir", str(credentials / "node")]
        Connection.tls_context = ssl.create_default_context(cafile=credentials / "ca.crt")
        Connection.passwords["tessel"] = (credentials / "admin.pgpass").read_text().strip().rsplit(":", 1)[1]
        self.url_parameters = f"sslmode=verify-full&sslrootcert={credentials}/ca.crt&passfile={credentials}/admin.pgpass"
        self.http_headers["Authorization"] = "Basic " + base64.b64encode(b"admin:" + (credentials / "node/http-admin.password").read_bytes().strip()).decode()

    def get_sql_url(self, gateway: int = 0) -> str:
        return f"postgres://tessel@127.0.0.1:{self.gateway_ports[gateway]}/tessel?{self.url_parameters}"

    def get_data_directory(self, name: str) -> pathlib.Path:
        return self.directory / name / "data"

    def start_nodes(self, names: list[str]) -> None:
        for name in names:
            if name in self.processes:
                continue
            role, number = name.split("-")
            port = self.ports[name]
            flags = ["--fault-file", f"{self.directory / name}.faults"] if role != "gateway" else []
            machine = f"machine-{int(number) % self.machine_count}" if role == "store" else name
            if self.peer_ports[name] != port:
                flags += ["--peer-listen", f"127.0.0.1:{self.peer_ports[name]}"]
            with open(self.directory / f"{name}.log", "a") as log:
                self.processes[name] = subprocess.Popen(
                    [self.binary, role, "--name", name, "--data-dir", self.get_data_directory(name), "--listen", f"127.0.0.1:{port}",
                     "--http-listen", f"127.0.0.1:{port + 1}", "--join", ",".join(f"127.0.0.1:{self.ports[meta]}" for meta in self.metas),
                     "--zone", f"zone-{int(number) % 3}", "--machine", machine, *self.flags[role], *flags], stdout=log, stderr=log, group=port)

    def send_signal(self, names: list[str], signal_number: int) -> None:
        for name in names:
            if name in self.processes:
                self.processes[name].send_signal(signal_number)

    def stop_nodes(self, names: list[str], signal_number: int = signal.SIGKILL) -> None:
        self.send_signal(names, signal_number)
        self.send_signal(names, signal.SIGCONT)
        for name in names:
            if name in self.processes:
                self.processes.pop(name).wait()

    def cut_links(self, links: list[tuple[str, str]]) -> None:
        """Drop the packets of the connections that the first node of each pair opens to the second."""
        rules = "".join(f"meta skgid {self.ports[source]} tcp dport {self.peer_ports[target]} drop\n" for source, target in links)
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"table inet cut {{\nchain output {{\ntype filter hook output priority 0\n{rules}}}\n}}\n")

    def partition_nodes(self, names: list[str], others: list[str] | None = None) -> None:
        pairs = list(itertools.product(names, others or [name for name in self.names if name not in names]))
        self.cut_links(pairs + [pair[::-1] for pair in pairs])

    def restore_links(self) -> None:
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input="table inet cut\ndelete table inet cut\n")
        for name in list(self.packet_rules):
            self.set_packet_rules(name, "")

    def set_packet_rules(self, name: str, rules: str) -> None:
        """Replace the rules of the fault of name. A connection's mark is the port of the node that has opened it."""
        with self.packet_rules_lock:
            self.packet_rules = {node: text for node, text in (self.packet_rules | {name: rules}).items() if text}
            marks = "".join(f"meta skgid {port} ct mark set {port}\n" for port in self.ports.values())
            subprocess.run(["nft", "-f", "-"], check=True, text=True, input="table inet packets\ndelete table inet packets\ntable inet packets {\n"
                           f"chain output {{\ntype filter hook output priority 0\nct state new jump marks\n}}\nchain marks {{\n{marks}}}\n"
                           f"chain input {{\ntype filter hook input priority 0\n{''.join(self.packet_rules.values())}}}\n}}\n")

    def format_packet_rule(self, links: list[tuple[str, str]], direction: str, action: str = "drop") -> str:
        """Match the requests (dport) or the replies (sport) on the connections that the first node of each pair has opened to the second."""
        elements = ", ".join({f"{self.ports[source]} . {self.peer_ports[target]}" for source, target in links})
        return f"ct mark . tcp {direction} {{ {elements} }} {action}\n"

    def set_file_fault(self, names: list[str], field: str, seconds: float) -> None:
        for name in names:
            self.file_faults[name][field] = int(seconds * 1e9)
            path = self.directory / f"{name}.faults.new"
            path.write_text(json.dumps(self.file_faults[name]))
            path.rename(path.with_suffix(""))

    def fetch_page(self, name: str, path: str) -> str | None:
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(urllib.request.Request(f"http://127.0.0.1:{self.ports[name] + 1}/{path}", headers=self.http_headers), timeout=2).read().decode()
        except OSError:
            return None

    def save_goroutines(self, label: str) -> None:
        for name in self.names:
            (self.directory / f"{name}.{label}.stacks").write_text(self.fetch_page(name, "debug/pprof/goroutine?debug=2") or "")

    def thaw_disks(self) -> None:
        for disk in self.loop_disks.values():
            disk.set_frozen(False)

    def find_meta_leader(self) -> str:
        return next((name for name in self.metas if "\ntessel_meta_leader 1" in (self.fetch_page(name, "metrics") or "")), self.metas[0])

    def fetch_rows(self, text: str, timeout_seconds: float = 5, gateway: int = 0) -> list[Any]:
        connection = Connection(self.gateway_ports[gateway], timeout_seconds)
        try:
            return connection.fetch_rows(text)
        finally:
            connection.close()

    def describe_unhealthy(self) -> str | None:
        """Return None if every node is ready, no dead store holds a replica, and every gateway answers."""
        try:
            if unready := [name for name in self.names if self.fetch_page(name, "ready") is None]:
                return f"not ready: {unready}"
            if dead := self.fetch_rows("SELECT name, region_count FROM tessel.nodes WHERE role = 'store' AND NOT is_live AND region_count > 0"):
                return f"replicas on dead stores: {dead}"
            for gateway in range(len(self.gateways)):
                self.fetch_rows("SELECT count(*) FROM tessel.locks", gateway=gateway)
        except SqlError as error:
            return str(error)
        return None

    def copy_disk(self, name: str) -> None:
        self.send_signal([name], signal.SIGSTOP)
        tasks = pathlib.Path(f"/proc/{self.processes[name].pid}/task")
        while any(path.read_text().rsplit(")", 1)[1].split()[0] not in "TZ" for path in tasks.glob("*/stat")):
            time.sleep(0.002)
        subprocess.run(["cp", "-a", "--sparse=always", self.get_data_directory(name), self.directory / name / "copy"], check=True)
        self.send_signal([name], signal.SIGCONT)

    def replace_disk(self, name: str) -> None:
        """Kill the node, and replace its data directory with the copy, or with nothing if there is no copy."""
        self.stop_nodes([name])
        shutil.rmtree(self.get_data_directory(name))
        if (copy := self.directory / name / "copy").exists():
            copy.rename(self.get_data_directory(name))
        self.sync_disk(name)

    def sync_disk(self, name: str) -> None:
        """Make the harness's own changes durable, so that a later power loss does not undo a part of them."""
        if name in self.loop_disks:
            subprocess.run(["sync", "--file-system", self.directory / name], check=True)

    def cut_power(self, names: list[str]) -> None:
        """Kill the nodes, and drop their files in /dev/shm. Loop disks also drop their unsynced writes."""
        disks = [self.loop_disks[name] for name in names + [BACKUP_DISK] * (names == self.names) if name in self.loop_disks]
        self.send_signal(names, signal.SIGKILL)
        for disk in disks:
            disk.cut_power()
        self.stop_nodes(names)
        for disk in disks:
            disk.unmount_image()
            disk.mount_image()
        for name in names:
            delete_shared_memory_files(self.ports[name])

    def delete_disks(self) -> None:
        for disk in self.loop_disks.values():
            disk.unmount_image()
        for name in [*self.names, BACKUP_DISK]:
            shutil.rmtree(self.directory / name)
