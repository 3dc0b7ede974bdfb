"""Runs a fleet under client load and faults, and records every request, reply, stream event, fault and effect.

Usage: run_load.py GERROW OUTPUT_DIRECTORY [options]. Then: check_history.py OUTPUT_DIRECTORY.
"""

from __future__ import annotations

import argparse
import contextlib
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from fault_injection import enter_private_namespaces
from routed_fleet import HTTP_PORT, PHYSICS_PORT, RoutedFleet, format_drop_rules, run_shell

from fleet import Json, is_dead, wait_until

DISCRETE_ACTIONS = ["release-cargo", "restart-engine", "cut-fuel-valve"]
FINAL_STATES = {"executed", "refused", "lost", "failed"}
OPTIONS = [
    ("aircraft", 3, "number of aircraft"),
    ("onboard", 6, "number of onboard machines; 0 runs `gerrow up`"),
    ("gateways", 3, "number of replicas, 1 or 3"),
    ("lanes", 3, "1 or 3"),
    ("airframe-host", 1, "0 puts the airframes on the onboard machines"),
    ("duration-s", 120.0, "duration of the load"),
    ("rate", 30.0, "commands a second"),
    ("discrete-share", 0.4, "fraction of non-repeatable commands"),
    ("overlap", 1, "number of concurrent faults; with 1, the fleet recovers after each"),
    (
        "kinds",
        "",
        "comma-separated subset of kill_process, pause_process, slow_disk_process, kill_host, stop_host, "
        "pause_host, cut, cut_inbound, "
        "cut_outbound, burst_loss, heavy_loss, cut_and_kill_host, cut_group, restart_group, physics, restore_backup",
    ),
    ("pause-s", 2.0, "mean interval between one thread's overlapping faults"),
    ("duration-scale", 1.0, "factor for each fault's random duration"),
    ("fault-s", 0.0, "fixed duration for each fault"),
    ("gateway-share", 0.4, "fraction of faults on a gateway's machine"),
    ("airframe-weight", 0, "weight of the airframe's host among the other machines"),
    ("stateful-only", 0, "1 limits process faults to processes with a disk"),
    ("disks", "kept", "comma-separated subset of kept, stale, empty"),
    ("group-disks", "", "as --disks, for a restart of all replicas together"),
    ("wait-after-disk-loss", 1, "1 makes that thread wait for a healthy fleet"),
    ("loss", 0.0, "constant packet loss probability"),
    ("drop-fragments", 0, "1 drops IP fragments"),
    ("ground-delay-s", 0.0, "one-way delay of the ground link"),
    ("ground-jitter-s", 0.0, "maximum additional delay of the ground link"),
    ("ground-duplication", 0.0, "duplication probability of the ground link"),
    ("delayed-percentage", 0, "percentage of all datagrams that are delayed and may be duplicated"),
    ("max-delay-s", 2.0, "maximum delay for --delayed-percentage"),
]


class Recorder:
    def __init__(self, path: Path) -> None:
        self.file, self.lock = open(path, "w"), threading.Lock()

    def write_entry(self, entry_type: str, **fields: Any) -> None:
        line = json.dumps(dict(type=entry_type, time=time.time()) | fields) + "\n"
        with self.lock:
            self.file.write(line)


class Clients:
    def __init__(self, fleet: RoutedFleet, recorder: Recorder, options: argparse.Namespace) -> None:
        self.fleet, self.recorder, self.options = fleet, recorder, options
        self.submissions: list[tuple[int, Json]] = []
        self.stop_load, self.stop_streams = threading.Event(), threading.Event()
        self.executor, self.counter = ThreadPoolExecutor(300), itertools.count()
        self.pending_permits = threading.Semaphore(200)

    def send_request(
        self,
        kind: str,
        method: str,
        path: str,
        body: Json | None = None,
        timeout_s: float = 8,
        host: str | None = None,
        **fields: Any,
    ) -> tuple[int, Json]:
        host, start_time = host or random.choice(self.fleet.gateway_hosts), time.time()
        status, reply = self.fleet.send_request(host, method, path, body, timeout_s)
        self.recorder.write_entry(
            "request",
            kind=kind,
            start_time=start_time,
            host=host,
            path=path,
            body=body,
            status=status,
            reply=reply,
            **fields,
        )
        return status, reply

    def submit_command(
        self, kind: str, aircraft: int, body: Json, wait_ms: int = 0, timeout_s: float = 8
    ) -> tuple[int, Json]:
        path = f"/v1/aircraft/{aircraft}/commands?wait_ms={wait_ms}"
        return self.send_request(kind, "POST", path, body, timeout_s + wait_ms / 1000, id=body["id"], aircraft=aircraft)

    def create_body(self) -> Json:
        index = next(self.counter)
        body: Json = dict(id=f"{random.choice(['gen', 'typed'])}-{index}")
        if random.random() < self.options.discrete_share:
            body["action"] = random.choice(DISCRETE_ACTIONS)
        else:
            body["action"], low, high = random.choice(
                [("set-heading", 0, 360), ("set-altitude", 2000, 9000), ("set-airspeed", 110, 190)]
            )
            body["value"] = low + (index * 7919) % ((high - low) * 256) / 256
        if ttl_ms := random.choice([None, None, 60, 200, 700, 2000, 6000, 30000]):
            body["ttl_ms"] = ttl_ms
        if random.random() < 0.7:
            body["issued_at_ms"] = int(time.time() * 1000) - random.choice([0] * 8 + [300, 3000])
        return body

    def run_operator(self, aircraft: int, body: Json) -> None:
        """Submits one command, retries it at random replicas, and reads it until it is final."""
        try:
            self.submissions.append((aircraft, body))
            is_generated = body["id"].startswith("gen")
            if random.random() < 0.12:
                self.executor.submit(self.cancel_command, body["id"], random.choice([0.002, 0.008, 0.03, 0.3, 1.5]))
            if not is_generated and random.random() < 0.15:
                self.executor.submit(self.submit_command, "submit", aircraft, body)
            for attempt in range(random.choice([1, 4, 12, 12])):
                flag = dict(is_new_id=True) if is_generated and attempt == 0 else {}
                status, reply = self.submit_command(
                    "submit", aircraft, body | flag, random.choice([0, 0, 500, 4000]), random.choice([0.5, 2, 8])
                )
                if status not in (0, 503):
                    break
                time.sleep(random.uniform(0.02, 0.4))
            for attempt in range(6 if status == 200 else 0):
                if reply.get("state") in FINAL_STATES:
                    break
                reply = self.read_command(body["id"], random.choice([0, 0, 1000]))
                time.sleep(0.01 * 3**attempt)
        finally:
            self.pending_permits.release()

    def read_command(self, command_id: str, wait_ms: int = 0, host: str | None = None) -> Json:
        return self.send_request(
            "read", "GET", f"/v1/commands/{command_id}?wait_ms={wait_ms}", host=host, id=command_id
        )[1]

    def cancel_command(self, command_id: str, delay_s: float) -> None:
        time.sleep(delay_s)
        for _ in range(3):
            if self.send_request("cancel", "DELETE", f"/v1/commands/{command_id}", timeout_s=3, id=command_id)[
                0
            ] not in (0, 503):
                break

    def generate_commands(self) -> None:
        weights = [1 / (1 + aircraft) ** 1.5 for aircraft in range(self.fleet.aircraft_count)]
        while not self.stop_load.wait(random.expovariate(self.options.rate / 1.6)):
            aircraft = random.choices(range(len(weights)), weights)[0]
            for _ in range(random.choices([1, 4, 15, 90], [900, 80, 18, 1])[0]):
                if self.pending_permits.acquire(blocking=False):
                    self.executor.submit(self.run_operator, aircraft, self.create_body())

    def repeat_requests(self) -> None:
        """Reads and resubmits recent and old IDs, with the same body, another body or another aircraft."""
        while not self.stop_load.wait(0.04):
            if not self.submissions:
                continue
            aircraft, body = random.choice(self.submissions[-random.choice([5, 30, 300, 10**6]) :])
            choice = random.random()
            if choice < 0.6:
                self.read_command(body["id"])
            elif choice < 0.9:
                # A generated ID is resubmitted only after its first attempt has ended.
                if body["id"].startswith("typed") or (aircraft, body) not in self.submissions[-400:]:
                    self.submit_command("submit", aircraft, body, timeout_s=2)
            elif self.read_command(body["id"]).get("state") in FINAL_STATES:
                if choice < 0.95 and "value" in body:
                    self.submit_command("conflict", aircraft, body | dict(value=body["value"] + 1 / 512), timeout_s=2)
                elif self.fleet.aircraft_count > 1:
                    self.submit_command("conflict", (aircraft + 1) % self.fleet.aircraft_count, body, timeout_s=2)

    def read_history(self) -> None:
        while not self.stop_load.wait(0.25):
            query = random.choice(
                [
                    {},
                    dict(aircraft=random.randrange(self.fleet.aircraft_count)),
                    dict(action=random.choice(DISCRETE_ACTIONS)),
                    dict(state=random.choice(["sent", "unknown", "refused", "lost", "executed"])),
                    dict(search="TYPED-1"),
                ]
            )
            query, cursor, scan_id = query | dict(limit=random.choice([3, 20, 60])), None, random.random()
            for _ in range(3):
                path = (
                    "/v1/commands?"
                    + "&".join(f"{key}={value}" for key, value in query.items())
                    + (f"&before={cursor}" if cursor else "")
                )
                status, reply = self.send_request("history", "GET", path, timeout_s=2, query=query, scan_id=scan_id)
                if status != 200 or not (cursor := reply["next"]):
                    break

    def poll_status(self, host: str) -> None:
        for index in itertools.count():
            if self.stop_streams.wait(0.12):
                break
            start_time = time.time()
            status, reply = self.fleet.send_request(host, "GET", "/v1/aircraft", timeout_s=3)
            for aircraft in reply.get("aircraft", []):
                aircraft["processes"] = {
                    str(process["pid"]): [process["name"], process["health"]]
                    for process in aircraft["processes"]
                    if process["health"] != "healthy"
                }
                if (alert := aircraft["unacknowledged_alert"]) and random.random() < 0.02:
                    self.send_request(
                        "acknowledge",
                        "POST",
                        f"/v1/aircraft/{aircraft['number']}/alerts/{alert['time_unix_us']}/acknowledgement",
                        aircraft=aircraft["number"],
                        alert_time=alert["time_unix_us"],
                        timeout_s=2,
                    )
            self.recorder.write_entry("status", start_time=start_time, host=host, status=status, reply=reply)
            if index % 3 == 0:
                start_time = time.time()
                text = self.fleet.send_request(host, "GET", "/metrics", timeout_s=1)[1].get("text", "")
                prefixes = ("gerrow_commands_", "gerrow_restored", "gerrow_aircraft_missed", "gerrow_replica_is")
                values = {
                    line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1])
                    for line in text.splitlines()
                    if line.startswith(prefixes)
                }
                self.recorder.write_entry("metrics", start_time=start_time, host=host, values=values)

    def follow_stream(self, subscriber: int, mean_duration_s: float) -> None:
        last_event_id = "0"
        while not self.stop_streams.wait(0.05):
            host, end_time = (
                random.choice(self.fleet.gateway_hosts),
                time.time() + random.expovariate(1 / mean_duration_s),
            )
            connection = http.client.HTTPConnection(host, HTTP_PORT, timeout=5)
            with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
                start_time = time.time()
                connection.request(
                    "GET",
                    "/v1/events",
                    None,
                    {"Authorization": f"Bearer {self.fleet.token}", "Last-Event-ID": last_event_id},
                )
                response, fields = connection.getresponse(), {}
                self.recorder.write_entry(
                    "connect",
                    subscriber=subscriber,
                    host=host,
                    start_time=start_time,
                    status=response.status,
                    last_event_id=int(last_event_id),
                )
                while (
                    response.status == 200
                    and time.time() < end_time
                    and not self.stop_streams.is_set()
                    and (line := response.readline())
                ):
                    if line != b"\n":
                        key, _, value = line.decode().rstrip("\n").partition(": ")
                        fields[key] = value
                        continue
                    if fields.get("event") not in (None, "aircraft"):
                        last_event_id = fields.get("id", last_event_id)
                        self.recorder.write_entry(
                            "stream",
                            subscriber=subscriber,
                            host=host,
                            event=fields["event"],
                            event_id=fields.get("id"),
                            data=json.loads(fields["data"]),
                        )
                    fields = {}


class FaultInjector:
    def __init__(self, fleet: RoutedFleet, recorder: Recorder, options: argparse.Namespace) -> None:
        self.fleet, self.recorder, self.options = fleet, recorder, options
        self.host_locks = {host: threading.Lock() for host in fleet.hosts}
        self.launcher = ThreadPoolExecutor(1)

    def choose_duration(self) -> float:
        return (
            self.options.fault_s
            or random.choice([0.03, 0.1, 0.25, 0.6, 1.2, 2, 3.5, 6])
            * random.uniform(0.8, 1.2)
            * self.options.duration_scale
        )

    def choose_host(self) -> str:
        fleet = self.fleet
        if fleet.is_one_machine or random.random() < self.options.gateway_share:
            return (fleet.find_leader() if random.random() < 0.6 else None) or random.choice(fleet.gateway_hosts)
        return random.choice(fleet.onboard_hosts + fleet.airframe_hosts * self.options.airframe_weight)

    def change_disk(self, directory: Path, disks: list[str] | None = None) -> str:
        """Keeps, empties or rolls back `directory`, whose processes are stopped. Returns which."""
        backup = self.fleet.root / "backups" / str(directory.relative_to(self.fleet.root)).replace("/", "_")
        disk = random.choice(disks or self.options.disks.split(","))
        if not directory.exists() or disk == "stale" and not backup.exists():
            disk = "kept"
        if disk != "kept":
            shutil.rmtree(directory)
        if disk == "stale":
            shutil.copytree(backup, directory)
        if disk == "kept" and directory.exists() and "stale" in self.options.disks + self.options.group_disks:
            shutil.rmtree(backup, ignore_errors=True)
            shutil.copytree(directory, backup)
        return disk

    def send_signals(self, pids: list[int], signal_number: int) -> None:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def inject_process_fault(self, host: str, fault: Json) -> None:
        children = list(self.fleet.list_children(host).items())
        if fault["kind"] == "slow_disk_process" or self.options.stateful_only:
            children = [child for child in children if child[0][1].startswith(("gateway", "airframe", "controller"))]
        (aircraft, name), pid = random.choice(children)
        fault.update(aircraft=aircraft, name=name, pid=pid)
        if fault["kind"] == "slow_disk_process":
            fault["delay_s"] = random.choice([0.03, 0.15, 0.6, 2.5])
            injection = (
                f"inject=fsync,fdatasync:delay_{random.choice(['enter', 'exit'])}={round(fault['delay_s'] * 1e6)}"
            )
            tracer = subprocess.Popen(
                [
                    "strace",
                    "-f",
                    "-qq",
                    "-o",
                    os.devnull,
                    "-e",
                    "trace=fsync,fdatasync",
                    "-e",
                    injection,
                    "-p",
                    str(pid),
                ],
                stderr=subprocess.DEVNULL,
            )
            time.sleep(0.3 + self.choose_duration())
            self.send_signals([pid] * (random.random() < 0.4), signal.SIGKILL)
            # With SIGTERM, strace can wait forever for a killed tracee.
            tracer.kill()
            tracer.wait()
            return
        if fault["kind"] == "pause_process":
            self.send_signals([pid], signal.SIGSTOP)
            time.sleep(self.choose_duration())
            return self.send_signals(
                [pid], random.choice([signal.SIGCONT] * 3 + [signal.SIGKILL] * (not self.options.fault_s))
            )
        if name not in ("gateway", "airframe") and not name.startswith("controller"):
            return self.send_signals([pid], signal.SIGKILL)
        supervisor = self.fleet.supervisors[host]
        supervisor.send_signal(signal.SIGSTOP)
        try:
            time.sleep(0.005)
            self.send_signals([pid], signal.SIGKILL)
            wait_until(lambda: is_dead(pid), 5)
            aircraft = random.randrange(self.fleet.aircraft_count) if name == "airframe" else aircraft
            leaf = "gateway-0" if name == "gateway" else f"aircraft-{aircraft}/{name.replace(':', '-')}"
            fault["disk"] = self.change_disk(self.fleet.root / host / "data" / leaf)
        finally:
            supervisor.send_signal(signal.SIGCONT)

    def inject_host_fault(self, host: str, fault: Json) -> None:
        fleet, kind = self.fleet, fault["kind"]
        others = [other for other in fleet.hosts if other != host]
        if kind == "pause_host":
            pids = [fleet.supervisors[host].pid, *fleet.list_children(host).values()]
            self.send_signals(pids, signal.SIGSTOP)
            time.sleep(self.choose_duration())
            self.send_signals(pids, signal.SIGCONT)
        elif kind == "cut_and_kill_host":
            is_outbound = fault["is_outbound"] = random.random() < 0.5
            with fleet.drop_packets([host], others, not is_outbound):
                time.sleep(random.uniform(0.05, 1.5))
                fleet.stop_hosts(host)
                fault["disk"] = self.change_disk(fleet.root / host / "data")
            self.launcher.submit(fleet.start_hosts, host).result()
            time.sleep(0.3)
        elif kind in ("kill_host", "stop_host"):
            # A machine without power sends no TCP reset.
            with (
                fleet.drop_packets([host], others)
                if kind == "kill_host" and others and random.random() < 0.5
                else contextlib.nullcontext()
            ):
                fleet.stop_hosts(host, signal_number=signal.SIGKILL if kind == "kill_host" else signal.SIGTERM)
                fault["disk"] = self.change_disk(fleet.root / host / "data")
                time.sleep(self.choose_duration())
            self.launcher.submit(fleet.start_hosts, host).result()
            time.sleep(0.3)
        else:
            peers = fault["peers"] = random.choice(
                [
                    others,
                    others,
                    random.sample(others, random.randint(1, 3)),
                    [other for other in others if (other in fleet.gateway_hosts) != (host in fleet.gateway_hosts)],
                    [other for other in others if (other in fleet.gateway_hosts) == (host in fleet.gateway_hosts)]
                    or others,
                ]
            )
            if kind == "burst_loss":
                for _ in range(random.randint(3, 15)):
                    with fleet.drop_packets([host], peers):
                        time.sleep(random.expovariate(1 / 0.08))
                    time.sleep(random.expovariate(1 / 0.15))
                return
            sources, destinations = (peers, [host]) if kind == "cut_inbound" else ([host], peers)
            loss = fault["loss"] = random.choice([0.1, 0.3, 0.6]) if kind == "heavy_loss" else 1
            with fleet.drop_packets(sources, destinations, kind in ("cut", "heavy_loss"), loss):
                time.sleep(self.choose_duration())

    def inject_physics_fault(self, fault: Json) -> None:
        """Pauses the external physics, or drops its requests or replies."""
        mode = fault["mode"] = random.choice(["pause", "dport", "sport", "dport", "sport"])
        duration_s = self.choose_duration() / 2
        if mode == "pause":
            self.send_signals([self.fleet.helpers[0].pid], signal.SIGSTOP)
            time.sleep(duration_s)
            return self.send_signals([self.fleet.helpers[0].pid], signal.SIGCONT)
        table, percentage = (
            f"physics{threading.get_ident()}",
            fault.setdefault("percentage", random.choice([30, 70, 100])),
        )
        hook = "input" if mode == "dport" else "output"
        run_shell(
            f"nft add table ip {table}; nft add chain ip {table} filter '{{ type filter hook {hook} priority 0; }}'; "
            f"nft add rule ip {table} filter udp {mode} {PHYSICS_PORT} numgen random mod 101 '<=' {percentage} drop"
        )
        time.sleep(duration_s)
        run_shell(f"nft delete table ip {table}")

    def restore_backup(self, fault: Json) -> None:
        """Takes a backup of a running replica, and later restores it on one machine, with the other replicas empty."""
        fleet, backup = self.fleet, f"backup-{time.time()}"
        fault["backup_exit_code"] = fleet.run_gerrow("backup", backup, "--data-directory", fault["host"]).returncode
        time.sleep(self.choose_duration())
        fleet.stop_hosts(*fleet.gateway_hosts, signal_number=random.choice([signal.SIGKILL, signal.SIGTERM]))
        host = random.choice(fleet.gateway_hosts)
        for other in set(fleet.gateway_hosts) - {host}:
            shutil.rmtree(fleet.root / other / "data")
        fault.update(
            disk="restored", restore_exit_code=fleet.run_gerrow("restore", backup, "--data-directory", host).returncode
        )
        self.launcher.submit(fleet.start_hosts, *fleet.gateway_hosts).result()
        time.sleep(4)

    def inject_group_fault(self, fault: Json) -> None:
        """Restarts several hosts together, or splits the fleet into two partitions."""
        fleet = self.fleet
        hosts = fault["hosts"] = (
            fleet.hosts
            if fleet.is_one_machine
            else random.choice(
                [
                    fleet.gateway_hosts,
                    fleet.onboard_hosts,
                    fleet.hosts,
                    fleet.gateway_hosts[:2],
                    random.sample(fleet.hosts, random.randint(2, 5)),
                ]
            )
        )
        if fault["kind"] == "cut_group":
            others = [host for host in fleet.hosts if host not in hosts] or fleet.gateway_hosts
            with fleet.drop_packets(hosts, others, random.random() < 0.6):
                return time.sleep(self.choose_duration())
        hosts = fault["hosts"] = [host for host in hosts if self.host_locks[host].acquire(blocking=False)]
        fleet.stop_hosts(*hosts, signal_number=random.choice([signal.SIGKILL, signal.SIGTERM]))
        if self.options.group_disks and set(fleet.gateway_hosts) <= set(hosts):
            disks = [random.choice(self.options.group_disks.split(","))]
            fault["disk"] = "+".join(
                self.change_disk(fleet.root / host / "data", disks) for host in fleet.gateway_hosts
            )
        time.sleep(self.choose_duration())
        for host in random.sample(hosts, len(hosts)):
            self.launcher.submit(fleet.start_hosts, host).result()
            time.sleep(random.choice([0, 0, 0.2, 1]))
        time.sleep(0.3)
        for host in hosts:
            self.host_locks[host].release()

    def inject_faults(self, end_time: float) -> None:
        kinds = ["kill_process"] * 3 + ["pause_process"] * 3 + ["kill_host", "stop_host", "pause_host"]
        if self.fleet.is_one_machine:
            kinds += ["kill_process", "pause_process"] * 12
        else:
            kinds += [
                "kill_host",
                "cut_and_kill_host",
                "cut",
                "cut",
                "cut_inbound",
                "cut_outbound",
                "burst_loss",
                "heavy_loss",
            ]
            kinds += ["cut_group", "restart_group"] if self.options.overlap > 1 else []
        kinds = self.options.kinds.split(",") if self.options.kinds else kinds
        while time.time() < end_time:
            host = self.choose_host()
            fault = dict(
                kind=random.choice(kinds), host=host, start_time=time.time(), is_leader=host == self.fleet.find_leader()
            )
            try:
                if fault["kind"] == "physics":
                    self.inject_physics_fault(fault)
                elif fault["kind"] == "restore_backup":
                    self.restore_backup(fault)
                elif fault["kind"].endswith("_group"):
                    self.inject_group_fault(fault)
                elif self.fleet.is_one_machine and fault["kind"] == "pause_process":
                    self.inject_process_fault(host, fault)
                else:
                    with self.host_locks[host]:
                        fault["start_time"] = time.time()
                        (self.inject_process_fault if fault["kind"].endswith("_process") else self.inject_host_fault)(
                            host, fault
                        )
            except (IndexError, KeyError):
                continue
            self.recorder.write_entry("fault", **fault)
            if self.options.overlap == 1 or fault.get("disk", "kept") != "kept" and self.options.wait_after_disk_loss:
                time.sleep(1)
                start_time = time.time()
                self.recorder.write_entry(
                    "recovery", start_time=start_time, is_healthy=bool(wait_until(self.fleet.is_healthy, 25, 0.1))
                )
            time.sleep(
                random.uniform(0.2, 1) if self.options.overlap == 1 else random.expovariate(1 / self.options.pause_s)
            )


def start_thread(target: Any, *arguments: Any) -> threading.Thread:
    thread = threading.Thread(target=target, args=arguments, daemon=True)
    thread.start()
    return thread


def record_final_state(fleet: RoutedFleet, recorder: Recorder, phase: str) -> None:
    for host in fleet.gateway_hosts:
        recorder.write_entry(
            "final",
            phase=phase,
            host=host,
            commands=fleet.list_pages(host, "/v1/commands?limit=500", "commands"),
            events=fleet.list_pages(host, "/v1/history/events?limit=500", "events"),
            status=fleet.get_json(host, "/v1/aircraft"),
            metrics=fleet.get_json(host, "/metrics").get("text"),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath)
    parser.add_argument("output_directory", type=lambda text: Path(text).resolve())
    for name, default, description in OPTIONS:
        parser.add_argument(f"--{name}", type=type(default), default=default, help=description)
    options = parser.parse_args()
    enter_private_namespaces()
    options.output_directory.mkdir(parents=True)
    recorder = Recorder(options.output_directory / "history.jsonl")
    with RoutedFleet(
        options.binary,
        options.aircraft,
        options.onboard,
        options.gateways,
        options.lanes,
        bool(options.airframe_host),
        options.output_directory,
    ) as fleet:
        recorder.write_entry(
            "options",
            **{key: str(value) if isinstance(value, Path) else value for key, value in vars(options).items()},
            gateway_hosts=fleet.gateway_hosts,
            airframe_hosts=fleet.airframe_hosts or fleet.onboard_hosts or fleet.hosts,
        )
        if options.ground_delay_s:
            fleet.delay_ground_link(options.ground_delay_s, options.ground_jitter_s, options.ground_duplication)
        elif options.delayed_percentage:
            fleet.delay_random_datagrams(options.delayed_percentage, options.max_delay_s)
        fleet.start_hosts()
        fleet.wait_until_healthy()
        if options.drop_fragments:
            fleet.set_rules("fragments", ["ip frag-off & 0x1fff != 0 drop"])
        if options.loss:
            fleet.set_rules("loss", format_drop_rules(fleet.hosts, fleet.hosts, False, options.loss))
        clients, injector, end_time = (
            Clients(fleet, recorder, options),
            FaultInjector(fleet, recorder, options),
            time.time() + options.duration_s,
        )
        threads = [start_thread(clients.poll_status, host) for host in fleet.gateway_hosts]
        threads += [start_thread(clients.follow_stream, index, duration_s) for index, duration_s in enumerate([1, 60])]
        load_threads = [
            start_thread(target)
            for target in (clients.generate_commands, clients.read_history, *[clients.repeat_requests] * 2)
        ]
        for thread in [start_thread(injector.inject_faults, end_time) for _ in range(options.overlap)]:
            thread.join()
        time.sleep(max(0, end_time - time.time()))
        clients.stop_load.set()
        for thread in load_threads:
            thread.join()
        for _ in range(200):
            clients.pending_permits.acquire()
        recorder.write_entry("recovery", start_time=time.time(), is_healthy=bool(wait_until(fleet.is_healthy, 25, 0.1)))
        time.sleep(5)
        record_final_state(fleet, recorder, "before_retries")
        with ThreadPoolExecutor(8) as executor:
            list(
                executor.map(
                    lambda item: clients.submit_command("submit", *item, wait_ms=3000),
                    [item for item in clients.submissions if "value" not in item[1]][-1500:],
                )
            )
        time.sleep(4)
        record_final_state(fleet, recorder, "end")
        time.sleep(1)
        clients.stop_streams.set()
        for thread in threads:
            thread.join()
        fleet.stop_hosts(*fleet.supervisors, signal_number=signal.SIGTERM)
        result = fleet.run_gerrow("check", *fleet.hosts)
        recorder.write_entry("check", exit_code=result.returncode, output=result.stdout + result.stderr)
    recorder.file.close()


if __name__ == "__main__":
    try:
        main()
    except Exception:
        traceback.print_exc()
        os._exit(2)
    os._exit(0)
