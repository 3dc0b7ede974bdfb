"""Compares each command's state with the physics' effects, while the devices and their actuators fail in turn."""

import random
import time
from collections.abc import Callable

from launcher import CreateFleet, Fleet, Json, RecordingPhysics, Topology, repeat_in_background

AIRCRAFT_COUNT = 2
COMMAND_INTERVAL_S = 0.05
OUTAGE_S = 2.5
ACTIONS = ["release-cargo", "restart-engine", "cut-fuel-valve", "set-heading"]


class Campaign:
    def __init__(self, fleet: Fleet, physics: RecordingPhysics) -> None:
        self.fleet, self.physics, self.airframe_host = fleet, physics, fleet.machines[-1]
        self.workload_random, self.loss_random = random.Random(1), random.Random(2)
        self.physics_loss = 0.0
        self.accepted_ids: list[str] = []
        self.cancelled_ids: set[str] = set()
        self.effect_ids: list[str] = []
        # The commands that were sent for execution to a model that then restarted before it had replied.
        self.unanswered_ids: set[str] = set()
        physics.answer_request = self.answer_request

    def answer_request(self, request: Json) -> Json | None:
        command_id = request.get("command", {}).get("command_id")
        if command_id and self.physics_loss == 1:
            self.unanswered_ids.add(command_id)
        if self.loss_random.random() < self.physics_loss:
            return None
        effect_count = len(self.physics.effects)
        reply = self.physics.server.answer_request(request)
        self.effect_ids += [command_id] * (len(self.physics.effects) - effect_count)
        return reply if self.physics_loss == 1 or self.loss_random.random() >= self.physics_loss else None

    def submit_command(self, index: int) -> None:
        command_id, action = f"command-{index}", self.workload_random.choice(ACTIONS)
        value = index % 360 if action == "set-heading" else None
        reply = self.fleet.api.post_command(
            command_id, action, aircraft=index % AIRCRAFT_COUNT, value=value, ttl_ms=30_000, wait_ms=0
        )
        if reply.status == 200:
            self.accepted_ids.append(command_id)
            if value is None and self.workload_random.random() < 0.1:
                self.cancelled_ids.add(command_id)
                self.fleet.api.cancel_command(command_id)

    def kill_processes(self) -> None:
        for name in ["actuator:cargo", "actuator:fuel", "airframe", "actuator:engine"]:
            (self.airframe_host if name == "airframe" else self.fleet).get_process(name).kill()
            time.sleep(0.5)

    def lose_physics_datagrams(self) -> None:
        self.physics_loss = 0.3
        time.sleep(OUTAGE_S)
        self.physics_loss = 0

    def restart_physics(self) -> None:
        self.physics_loss = 1
        time.sleep(OUTAGE_S)
        self.physics.server.discard_models()
        self.physics_loss = 0

    def stall_disk(self) -> None:
        with self.airframe_host.disk.stall_writes():
            time.sleep(OUTAGE_S)

    def restart_host(self, stop_host: Callable[[], None]) -> None:
        stop_host()
        time.sleep(OUTAGE_S)
        self.airframe_host.start()

    def run_faults(self) -> None:
        faults: list[Callable[[], None]] = [
            self.kill_processes,
            self.lose_physics_datagrams,
            self.restart_physics,
            self.stall_disk,
            lambda: self.restart_host(self.airframe_host.cut_power),
            lambda: self.restart_host(self.airframe_host.stop),
        ]
        with repeat_in_background(self.submit_command, COMMAND_INTERVAL_S):
            for inject_fault in faults:
                time.sleep(1.5)
                inject_fault()
                self.fleet.wait_until_healthy()


def test_states_match_effects_and_no_fuel_cut_is_dropped(physics: RecordingPhysics, start_fleet: CreateFleet) -> None:
    topology = Topology(
        aircraft_count=AIRCRAFT_COUNT,
        onboard_count=3,
        ground_count=1,
        has_airframe_host=True,
        disk_size_mib=256,
        has_external_physics=True,
    )
    fleet = start_fleet(topology)
    campaign = Campaign(fleet, physics)
    campaign.run_faults()
    deadline_s = time.monotonic() + 10
    commands = {
        id_: fleet.api.wait_for_final_state(id_, deadline_s - time.monotonic()) for id_ in campaign.accepted_ids
    }
    assert len(campaign.effect_ids) > 100

    for aircraft in range(AIRCRAFT_COUNT):
        effects = [commands[id_] for id_ in campaign.effect_ids if commands[id_]["aircraft"] == aircraft]
        positions = [command["position"] for command in effects]
        assert positions == sorted(set(positions))
    for command_id, command in commands.items():
        if command_id in campaign.effect_ids:
            expected_states = {"executed"}
        elif command["action"] == "set-heading":
            expected_states = {"executed", "refused", "lost"}
        elif command_id in campaign.unanswered_ids:
            expected_states = {"unknown"}
        else:
            may_be_dropped = command["action"] != "cut-fuel-valve" or command_id in campaign.cancelled_ids
            expected_states = {"refused", "lost"} if may_be_dropped else set()
        assert command["state"] in expected_states, command
    result = fleet.check_records()
    assert result.returncode == 0, result.stdout
