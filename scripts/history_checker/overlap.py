"""Short faults of several nodes at a time, without recovery in between."""
import concurrent.futures
import random
import signal
import threading
import time
from collections.abc import Callable

from client import Record
from cluster import Cluster

NETWORK_FAULTS = ("cut", "cut", "lost_input", "lost_output", "no_outgoing", "no_incoming", "packet_loss", "reset")
PROCESS_FAULTS = ("pause", "pause", "kill", "kill", "stop", "power_loss", "power_loss", "slow_disk", "stalled_disk")
PACKET_ACTIONS = {"packet_loss": "numgen random mod 100 < 15 drop", "reset": "meta l4proto tcp numgen random mod 100 < 5 reject with tcp reset"}
DURATION_SECONDS, HOLD_SECONDS = 18, (0.05, 0.3, 0.6, 0.8, 1.2, 2, 2.7, 3.5, 6)


class OverlappingFaults:
    """Each thread runs one fault after another, on nodes that no other thread uses."""

    def __init__(self, cluster: Cluster, kinds: tuple[str, ...], restart_if_exited: Callable[[str], None]):
        self.cluster, self.kinds, self.restart_if_exited = cluster, kinds, restart_if_exited
        self.deadline, self.lock = time.monotonic() + DURATION_SECONDS, threading.Lock()
        self.busy_names: set[str] = set()
        self.steps: list[Record] = []

    def run_threads(self, generator: random.Random, first_kinds: list[str | None]) -> list[Record]:
        """Run one thread for each element of first_kinds, which is its first fault unless None. Return a record of each fault."""
        with concurrent.futures.ThreadPoolExecutor(len(first_kinds)) as executor:
            for future in [executor.submit(self.run_faults, random.Random(generator.random()), kind) for kind in first_kinds]:
                future.result()
        return self.steps

    def run_faults(self, generator: random.Random, first_kind: str | None) -> None:
        while time.monotonic() < self.deadline:
            time.sleep(generator.uniform(0, 1.5))
            kind, first_kind = first_kind or generator.choice(self.kinds), None
            if name := self.reserve_node(generator, kind):
                step = {"kind": kind, "node": name, "wall_time": time.strftime("%T"), "start": time.monotonic()}
                self.restart_if_exited(name)
                (self.run_network_fault if kind in NETWORK_FAULTS else self.run_process_fault)(generator, kind, name)
                self.steps.append(step | {"end": time.monotonic()})
                self.busy_names.remove(name)

    def reserve_node(self, generator: random.Random, kind: str) -> str | None:
        cluster = self.cluster
        role = generator.choice([cluster.stores] * 4 + [cluster.metas] + [cluster.gateways] * (2 * ("disk" not in kind)))
        preferred = cluster.find_meta_leader() if role is cluster.metas and generator.random() < 0.7 else None
        with self.lock:
            if not (free_names := [name for name in role if name not in self.busy_names]):
                return None
            name = preferred if preferred in free_names else generator.choice(free_names)
            self.busy_names.add(name)
            return name

    def run_network_fault(self, generator: random.Random, kind: str, name: str) -> None:
        cluster, action = self.cluster, PACKET_ACTIONS.get(kind, "drop")
        others = [other for other in cluster.names if other != name]
        others = generator.choice((others, others, generator.sample(others, len(others) // 2), cluster.metas, cluster.gateways, cluster.stores, cluster.metas + cluster.gateways))
        outgoing, incoming = [(name, other) for other in others], [(other, name) for other in others]
        requests, replies = {"lost_input": (incoming, outgoing), "lost_output": (outgoing, incoming), "no_outgoing": (outgoing, outgoing),
                             "no_incoming": (incoming, incoming)}.get(kind, [outgoing + incoming] * 2)
        cluster.set_packet_rules(name, cluster.format_packet_rule(requests, "dport", action) + cluster.format_packet_rule(replies, "sport", action))
        time.sleep(generator.choice(HOLD_SECONDS))
        cluster.set_packet_rules(name, "")

    def run_process_fault(self, generator: random.Random, kind: str, name: str) -> None:
        cluster, disk = self.cluster, self.cluster.loop_disks.get(name)
        if kind == "pause":
            cluster.send_signal([name], signal.SIGSTOP)
        elif kind in ("kill", "stop"):
            cluster.stop_nodes([name], signal.SIGKILL if kind == "kill" else signal.SIGTERM)
        elif kind == "power_loss":
            cluster.cut_power([name])
        elif kind == "slow_disk":
            cluster.set_file_fault([name], "SyncDelay", generator.choice((0.05, 0.3, 0.7)))
        elif kind == "stalled_disk" and disk:
            disk.set_frozen(True)
        elif kind == "old_disk":
            cluster.copy_disk(name)
            time.sleep(generator.choice((0.05, 0.2, 0.4, 3)))
            generator.choice((cluster.cut_power, cluster.stop_nodes))([name])
            cluster.replace_disk(name)
        elif kind == "empty_disk":
            cluster.replace_disk(name)
        time.sleep(generator.choice(HOLD_SECONDS))
        if disk:
            disk.set_frozen(False)
        if kind == "slow_disk":
            if generator.random() < 0.4:
                cluster.cut_power([name])
            cluster.set_file_fault([name], "SyncDelay", 0)
        cluster.send_signal([name], signal.SIGCONT)
        cluster.start_nodes([name])
