"""A campaign that changes the fleet in flight, with a machine's fault during every second change."""

import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from functools import partial

from launcher import Fleet, Machine, require_setup
from launcher.changes import add_administrator
from promise_check.batches import BatchOperator
from promise_check.campaign import Campaign, Plan
from promise_check.changes import CHANGE_SEQUENCES, Administrator
from promise_check.children import list_child_pids
from promise_check.client import LOAD_ACTIONS
from promise_check.clock import read_host_time_ns
from promise_check.conditions import narrow_ground_link, overload_hosts, slow_down_host
from promise_check.faults import Placement
from promise_check.flight import AIRFRAME, CONTROLLERS, END_OF_TIME_NS, GATEWAY, GATEWAYS, Fault, Violation, get_label
from promise_check.machine_faults import MACHINE_FAULTS
from promise_check.missions import upload_missions
from promise_check.schedule import OUTAGE_TIMES_S, shuffle_repeatedly

Process = tuple[int, str]

# By name, each one's duration. A dead host's power is cut for so long that its processes move.
CONDITION_TIMES_S = {"slow-host": 15, "overload": 10, "narrow-link": 15, "dead-host": 10}
FAULT_NAMES = (*MACHINE_FAULTS, *["power-cut", "stale-disk", "empty-disk", "isolation"] * 4)
MAX_FAULT_DELAY_S = 0.6
# On cores that stay over 70% busy, a host waits up to 64 s before it tries to resume its aircraft.
MAX_RESUMPTION_S = 80
# A controller without its log is `starting` for about 2 ms for each command of the preloaded history.
MAX_REFILL_S = 60
# A gateway with a replaced replica must keep an aircraft.
LAST_AIRCRAFT_REFUSAL = "whose replaced replica starts only from an aircraft's configuration"


class ChangeCampaign(Campaign):
    def __init__(self, fleet: Fleet, plan: Plan, seed: str) -> None:
        add_administrator(fleet)
        fleet.set_token(fleet.token)
        self.pids: dict[Process, int] = {}
        self.machines: dict[Process, Machine] = {}
        super().__init__(fleet, plan, seed)
        self.random = random.Random(f"{seed} changes")
        self.client.load_actions = (
            (*LOAD_ACTIONS, "set-route") if "set-route" in fleet.read_output("dictionary") else LOAD_ACTIONS
        )
        self.batch_operator = BatchOperator(self.client, self.numbers, seed)
        self.administrator = Administrator(fleet, self.client, self.random, self.run_change, self.restart_replica)
        self.machine_injector = require_setup(self.injector.machine_injector, "the topology has no disk_size_mib")
        self.fault_names = shuffle_repeatedly(FAULT_NAMES, self.random)
        self.executor = ThreadPoolExecutor(1)
        # The fault that the subcommand of the current change starts.
        self.pending_fault: str | None = None

    def find_placement(self) -> Placement:
        fleet, statuses = self.fleet, self.wait_for_health()
        machines = {pid: machine for machine in fleet.machines for pid in list_child_pids(machine)}
        self.pids = {
            (status["number"], get_label(process["name"], process.get("lane"))): process["pid"]
            for status in statuses
            for process in status["processes"]
        }
        self.machines = {process: machines[pid] for process, pid in self.pids.items() if pid in machines}
        self.machines |= {(status["number"], AIRFRAME): fleet.machines[-1] for status in statuses}
        for label, machine in zip(GATEWAYS, fleet.replicas, strict=False):
            self.machines |= {(number, label): machine for number in self.numbers}
        return {process: fleet.machines.index(machine) for process, machine in self.machines.items()}

    def list_processes(self, *machines: Machine) -> list[Process]:
        return [process for process, machine in self.machines.items() if machine in machines]

    def record_faults(
        self, processes: list[Process], kind: str, mode: str | None, start_ns: int, is_reboot: bool = False
    ) -> None:
        end_ns = read_host_time_ns()
        self.injector.faults += [Fault(*process, kind, mode, start_ns, end_ns, is_reboot) for process in processes]

    def inject_fault(self, name: str, machine: Machine, duration_s: float) -> None:
        self.machine_injector.add_snapshot(machine)
        start_ns, (kind, mode) = read_host_time_ns(), MACHINE_FAULTS[name]
        print(f"{start_ns / 1e9:.3f} {name} of {machine.address} for {duration_s} s", flush=True)
        with self.machine_injector.create_context(name, [machine]):
            time.sleep(duration_s)
        self.record_faults(self.list_processes(machine), kind, mode, start_ns, kind == "kill" and name != "kill")
        self.fault_counts[f"machine {name}"] += 1

    def inject_random_fault(self, name: str) -> None:
        time.sleep(self.random.uniform(0, MAX_FAULT_DELAY_S))
        machines = self.random.choice((self.fleet.onboard, self.fleet.replicas, self.fleet.machines))
        self.inject_fault(name, self.random.choice(machines), self.random.choice(OUTAGE_TIMES_S))

    def run_change(self, *arguments: str) -> None:
        """A fault may make the subcommand fail. It must then succeed once the fault has ended."""
        fault = self.executor.submit(self.inject_random_fault, self.pending_fault) if self.pending_fault else None
        for is_last_attempt in (fault is None, True):
            result = self.administrator.run_subcommand(*arguments)
            output = (result.stdout + result.stderr).strip()
            print(f"{read_host_time_ns() / 1e9:.3f} {arguments} exited with {result.returncode}", flush=True)
            if fault:
                fault.result()
            if result.returncode == 0 or LAST_AIRCRAFT_REFUSAL in output:
                return
            if is_last_attempt:
                raise RuntimeError(f"gerrow {arguments} exited with {result.returncode}: {output[-1500:]}")
            print(output[-500:], flush=True)
            self.wait_for_replicas()

    def wait_for_replicas(self) -> None:
        self.fleet.wait_until_healthy()

    def restart_replica(self, machine: Machine) -> None:
        start_ns = read_host_time_ns()
        machine.stop()
        machine.start()
        self.wait_for_replicas()
        self.record_faults(self.list_processes(machine), "kill", "keep", start_ns)
        # Lets the 50 frames of recovery pass, so that the next restart does not excuse commands.
        time.sleep(1)

    def perform_change(self, name: str, has_fault: bool) -> None:
        self.pending_fault = next(self.fault_names) if has_fault else None
        start_ns = read_host_time_ns()
        print(f"{start_ns / 1e9:.3f} {name}", flush=True)
        try:
            getattr(self.administrator, name)()
        finally:
            subject = self.administrator.subject
            if name == "transfer_aircraft":
                self.record_faults([(subject, GATEWAY)], "transfer", None, start_ns)
            elif name == "replace_replica":
                self.record_faults([(number, GATEWAYS[subject]) for number in self.numbers], "kill", "empty", start_ns)
            elif name == "retire_aircraft":
                self.record_faults([(subject, AIRFRAME)], "retirement", None, start_ns)
                self.injector.faults.append(Fault(subject, AIRFRAME, "shutdown", None, start_ns, END_OF_TIME_NS))
        self.fault_counts[f"change {name}"] += 1

    def apply_condition(self, name: str) -> None:
        fleet, start_ns = self.fleet, read_host_time_ns()
        machine = self.random.choice(fleet.onboard)
        if name == "dead-host":
            return self.inject_fault("power-cut", machine, CONDITION_TIMES_S[name])
        print(f"{start_ns / 1e9:.3f} {name} {machine.address}", flush=True)
        relays = [process for process in self.pids if process[1] in CONTROLLERS]
        conditions: dict[str, tuple[Callable[[], AbstractContextManager[None]], list[Process]]] = {
            "slow-host": (partial(slow_down_host, machine, self.random), self.list_processes(machine)),
            "overload": (partial(overload_hosts, fleet.onboard), list(self.pids)),
            "narrow-link": (partial(narrow_ground_link, fleet, len(self.client.active_aircraft)), relays),
        }
        create_context, processes = conditions[name]
        with create_context():
            time.sleep(CONDITION_TIMES_S[name])
        try:
            if name == "overload":
                fleet.wait_until_healthy(MAX_RESUMPTION_S)
        finally:
            self.record_faults(processes, name, None, start_ns)
        self.fault_counts[f"condition {name}"] += 1

    def run_step(self, step: Callable[[], None], has_fault: bool) -> None:
        """Beside a fault, a process that moves or restarts is a second fault. Alone it may cost nothing."""
        self.injector.placement = self.find_placement()
        start_ns, earlier_pids = read_host_time_ns(), self.pids
        try:
            step()
            if self.plan.preloaded_id_count:
                self.fleet.wait_until_healthy(MAX_REFILL_S)
            self.injector.placement = self.find_placement()
        finally:
            moved = [process for process, pid in earlier_pids.items() if self.pids.get(process) != pid]
            self.record_faults(moved if has_fault else [], "move", None, start_ns)

    def generate_rounds(self) -> Iterator[Callable[[], None]]:
        """Each pass has every change and every condition. The next pass has its faults during the other changes."""
        sequences = [*CHANGE_SEQUENCES, *((name,) for name in CONDITION_TIMES_S)]
        parities = {sequence: self.random.randrange(2) for sequence in sequences}
        for pass_index in itertools.count():
            for sequence in self.random.sample(sequences, len(sequences)):
                for index, name in enumerate(sequence, pass_index + parities[sequence]):
                    if name in CONDITION_TIMES_S:
                        yield partial(self.run_step, partial(self.apply_condition, name), True)
                    elif name != "add_aircraft" or self.fleet.topology.aircraft_count < len(self.numbers):
                        has_fault = index % 2 == 0
                        yield partial(self.run_step, partial(self.perform_change, name, has_fault), has_fault)

    def list_further_loads(self) -> list[Callable[[threading.Event], None]]:
        missions = partial(upload_missions, self.fleet, self.client, self.observer.views, self.seed)
        return [self.batch_operator.run_load, *[missions] * ("set-route" in self.client.load_actions)]

    def preload_history(self) -> None:
        """Gives all aircraft to gateway 0, whose journal then seals their commands."""
        for number in [number for number, index in self.client.gateway_indexes.items() if index]:
            start_ns = read_host_time_ns()
            self.run_change("transfer", str(number), "--to-gateway=0")
            self.record_faults([(number, GATEWAY)], "transfer", None, start_ns)
        time.sleep(1)
        self.gap_monitor.read_gaps(0)
        self.batch_operator.preload_history(self.plan.preloaded_id_count)
        if not list(self.fleet.replicas[0].directory.glob("data/gateway-0/journal-segments/*")):
            self.violations.append(Violation("liveness.recovery", None, "the preloaded history has no sealed segment"))

    def run_plan(self) -> None:
        self.gap_monitor.read_gaps(0)
        if self.plan.preloaded_id_count:
            self.preload_history()
        with self.executor:
            super().run_plan()

    def collect_outcomes(self, pool: ThreadPoolExecutor) -> None:
        super().collect_outcomes(pool)
        with self.report_timeout(None):
            self.batch_operator.collect_outcomes()
